# Memory grew with partitions

Found by a long run of the fault harness.

## Symptom

A ledger process grew by 17% in an hour with a partition per minute.

## Cause

No unbounded leak was found. These filled in steps, and never emptied:

| Cause | Fix |
|---|---|
| The weights caches had room for 192 float32 models, with a budget for 64 | One cache per form. Old versions expire after 15 s |
| A failed TLS connection to etcd is a reference cycle with a buffer of 256 KiB | A full collection every 15 s |
| aiohttp reuses idle connections in turn, so the pool kept its peak size | At most six pooled connections per member |
| NumPy marks the heap for huge pages, and the kernel refills what was released | `PR_SET_THP_DISABLE` |
| A former publisher kept its last checkpoint | Freed when another node has published |
| A thread started before the allocator was limited to one arena | The order is reversed |

## Fix

See the table. Together with a sharing of names between version entries, which is not included, these fixes lowered the growth to 5.7% in the same hour. That was measured on a development branch; the hour was not repeated on this source.

## Cost

On that branch, disabling huge pages cost 3 to 14% of the TLS throughput.

## Test

`tests/runtime/test_allocator.py` and `tests/log/etcd/test_gateway.py`. The cache sizes, the freed checkpoint and the arena have no test.
