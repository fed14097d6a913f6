# Input that was silently misread

Four kinds of file gave a wrong result with exit status 0. Each is now read correctly or refused with its cause.

## Stray quotes

`M2,"Rose Cottage` in row 2 of 5 made `revoke --file` skip three devices.

| Option | Result |
|---|---|
| `csv.reader(strict=True)` | Misses ditto marks, since two stray quotes form a valid cell, and refuses the harmless `"a" , "b"` |
| Refuse every line break in a cell | Refuses exports with multi-line addresses |
| **Refuse an unclosed cell, and a multi-line cell with as many delimiters as the rest of its record** | A cell that spans from one row into another must contain that many. The cost: a two-column file with both a comma and a line break in an address is refused |

`csv.Sniffer` chose the comma in `device_id;Name, first name;City`. The delimiter is now the one that makes the key a column.

## Thousands separators

Tab-separated `950` and `1,250` gave 950 and 1.25. Refusing every number of that form would refuse most European readings, which have three decimals. One number that cannot be grouped, such as `0,350`, now decides for the whole file. Without one, or with both marks, the file needs `decimal_separator`.

## Models without tensor names

A BatchNorm network from Flower's `np.savez(path, *arrays)` had its statistics trained as parameters, and ended at accuracy 0.66 against 0.99 (one run each). PyTorch's integer batch counter identifies the two vectors before it. Keras has no counter, and a scale of ones looks like a variance of ones, so `init` refuses with the `--role` options for both readings.

## Safetensors metadata

transformers 4.57 refused exports, because they had metadata without `format`. The schema was the obvious location for the original metadata, but 0.1.0 clients refuse unknown fields there. It is in `admin/`, and `format` defaults to `pt`, which also repairs exports from existing installations.
