# The schema digest

**Problem.** Weights and updates are flat vectors. Firmware with the right tensors in another order, or with a transposed matrix, passed the only check, the length. It read scrambled weights, and its update was applied.

**Decision.** A device sends the SHA-256 of one line per tensor, `NAME ROLE [SHAPE]`, with check-ins and uploads. The role is included because mixed encodings depend on it. The dtype is not: no transfer depends on it. The format is text so that `echo | sha256sum` can compute it.

| Option | Outcome |
|---|---|
| The check-in returns the digest, and the device compares | Rejected: a forgotten comparison is silent, and the operator sees no refusal |
| The C header exports a digest constant | Rejected: it stays valid when firmware reorders its table. The client hashes the table that it also reads weights with |
| Python sends the digest of the schema that it requested | Rejected: that check cannot fail. Only the caller's own `schema` is sent. Without one, `run_device` finds tensors by name |
| Downloads check it too | Rejected: proxies and workers cache them by path. A device checks in first, and one that resumes a download after a firmware change is refused at its upload |

**Cost.** 89 bytes per check-in and upload request. Together with the data cap's changes, the C client grew from 10,101 to 10,545 bytes of flash, and from 1,144 to 1,184 of RAM.

**Mixed clusters.** Nodes exchange their refusals' reasons as an enumeration, which release 0.3.0 could not decode with a new member. Until format 4, the reason is `invalid_request`, with the same message.

**Flower.** Its arrays have no names, so the adapter needs `tensor_names` unless the schema's names are indexes or all shapes differ. Numbered tensors are now sorted by number: a safetensors file had put `10` before `2`. Two numbered arrays of one shape that a client swaps leave no evidence in any request.

**Roles.** Adding Flax NNX's names to the pattern would have fixed one framework. A layer is now recognized by its complete set of tensors, and anything else that looks like a statistic is refused: a non-negative tensor named as a variance, a name with `running`, `moving`, `rolling` or `ema`, or a layer of four equal vectors with a positive one. `std` and `sigma` alone are not, since PyTorch models commonly hold input normalization under those names. A mean and variance with arbitrary names and no scale or shift cannot be told from a layer normalization.

**Tests.** `tests/server/test_schema_digest.py`, `tests/client/test_flower.py`, `tests/client/test_c_client.py`, `tests/model/test_files.py`.
