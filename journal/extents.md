# Replicated extents

## Problem

Payloads do not fit through a consensus log ([ledger-log.md](ledger-log.md)), so we replicate them
ourselves. An acknowledgement needs two durable copies, and no single slow disk or peer may delay it.

## Unit of storage

At Woodmere's 21 uploads/s per node a batch holds about one upload, so a file per batch would be 5.4
million files a day. Batches are therefore extents of append-only files of 128 MiB, and the ledger
record holds the file name, offset, length, checksum and holders. There is no catalog besides the
ledger. XXH3 took 3 µs per 200 KB in the prototype, CRC32C 11 and SHA-256 153.

Copies have the same name and offset everywhere. Writes can then arrive in any order, a missed one is
a hole, and repair is a write at an offset. Extents start on 4 KiB boundaries, so a torn write cannot
damage an acknowledged neighbor. A tiny model pays for this with up to 4 KiB per batch.

## O_DIRECT

Prototype measurements: a buffered write cost 0.7 CPU-ms per 200 KB and a direct one 0.02, and direct
4 MiB writes were 2 to 8 times as fast. The open question was the publisher, which reads every payload
back seconds later and would lose the page cache.

One run each, three nodes, 8 uploads per segment, CPU-ms per upload over all nodes, loaded machine:

| | Writing, outside the event loop | Reading back once | Read-backs/s per thread |
|---|---|---|---|
| **Direct** | 0.26 | 0.07 | 1,080 (1,400 to 3,200 in later runs) |
| Buffered | 0.52 | 0.02 | 57,000 |

Direct costs less CPU in total, and terabytes of payloads do not evict etcd's pages. It does add one
disk read to three disk writes. It also makes the scrubber read the disk rather than the cache. Where
`open` refuses the flag, the store continues without it.

## Failed fsync

Linux reports a writeback error once per descriptor and then marks the pages clean. With one
descriptor per file, one thread's fsync could consume the error of another thread's write, and the
second would be acknowledged. Each write therefore opens its own descriptor. A failure drops the
file's cached pages, and the writer moves to a new file. It does so only when a holder goes from
working to failing; otherwise a dead peer would cost one file per append.

## Placement

| Option | Incoming streams per node, 24 nodes |
|---|---|
| Two random peers per file | 2 on average; about one node in seven has 4 or more at any time (Poisson) |
| **The next two working nodes of a ring that alternates failure domains** | Exactly 2, also with a node down |

The ring also has only 24 sets of three nodes whose loss destroys data, where random placement soon
has all 2,024. Its drawback is that a returning node repairs from only four neighbors. The copies of a
removed node are placed by rendezvous hashing, so that work spreads over the cluster.

## Slow holders

Failing a write when a holder's queue is full would turn overload into errors. Waiting for the third
copy would let one paused peer stop all uploads. So a copy waits for its queue only until two others
have finished, and is then dropped. Its holder notices when it applies the record, and fetches it.

That check also covers this sequence: B fsyncs for a paused writer, loses its disk
and finishes repair; the writer then commits with one real copy. A holder trusts only writes that its
own process made, and reads any other.

## Wrong guesses

- "A hole means that the range was never written." `cp --sparse=always` and compressing file systems
  turn written zeros into holes, and a zero model was reported as lost. A hole now only triggers a
  read, and the checksum decides.
- "A read that finds no copy should queue a repair, and a failed repair should start a walk." Two
  nodes that both lacked an extent then kept each other walking, each by asking the other. Known
  failures now wait for their backoff.
- "A copy is corrupt if it has no hole before and after the read that fails." That was the first fix
  for false reports on a slow disk, and one more report followed, whose log was lost. The three checks
  each opened the file by name. A superseded policy state can be deleted after the first, and written
  again by a late third copy or a repair before the last. The check now holds a descriptor
  throughout, and reports only a file that is still linked. A test forces that order; in the fault
  scenario we saw only its first half, a policy state deleted during a check of 425 extents.
- "The false report is a read beside a write in progress." 32,735 checks beside concurrent direct and
  buffered writes to the same files gave none on ext4. One other cause is possible, by reading, and
  was left: repairing the neighbours of a receipt bucket of under two blocks fills its blocks with
  zeros. Neither can damage data. The report only sets a counter, and a repair writes verified bytes.

## A scrub's buffers

The test of flat memory failed once with 11 MB of growth, and an older commit showed the same peak at another version. The scrubber held one 2 MiB buffer while it allocated the next, and the heap stayed fragmented until its next trim. The peak above the baseline was 12.6 MB; 6.7 MB with the buffer freed first; and 4.8 MB with reads of 1 MiB or of 512 KiB. The reads are now 1 MiB.

## The rules in release 0.4.0

### Writes and reads

- A write counts once two holders in two failure domains have fsynced it and the file's directory entry. The writer need not be one of them.
- A failed write or fsync is never counted, and the writer moves to a new file.
- A payload file goes to the writer's next two working nodes in a ring that alternates between failure domains. With equal domains, every node holds the files of three writers. Any file gets further holders if its working ones are not enough for a write, or are all in one domain.
- While a payload's write depends on a failing holder, the others write only after it, so that refused uploads do not fill their disks.
- A slow third holder may be skipped, and fetches its copy later.
- Every read verifies the checksum. It tries the local disk, the holders, the archives and then the other nodes, and starts the next source after 0.25 s without progress. While an archive hangs, the nodes are asked again every second. The publisher also searches for a pending payload through the other voters.

### Repair

| Event | What restores three copies |
|---|---|
| A node missed a write | It notices when it applies the record, and fetches the copy a second later |
| A node was down, or has an old or empty disk | At each start it scans the ledger: pending and current data, the seals, then the rest from newest to oldest |
| A running node was cut off for longer than the log reaches back | It loads the snapshot, and scans the ledger as at a start |
| A member was removed, or is logged as absent | Every node scans the ledger; rendezvous hashing spreads the copies over the present nodes |
| A copy is corrupt | The first read or the scrubber finds it, and it is fetched again |

A repair writes only bytes that have the extent's checksum. A node deletes a file of which it is no longer a holder once every holder has read back all of the file's retained extents, if the placement has not changed meanwhile.

A copy counts as corrupt, and raises `disk_errors`, if its range has no hole and cannot be read back with its checksum. Otherwise it counts as missing. Where blocks exceed 4 KiB, so does a range that starts or ends with 4 KiB of zeros.

Only a checksum proves a copy. The scan at a start therefore reads all of the node's retained data, without a rate limit, while the node serves. Later scans read what the process has not verified yet, the files of failed repairs, and verified ranges that now have a hole. `fedpace node remove` requests such a scan, and `node wait` one of all data.

An embedded node whose SQLite log has lost committed records refuses every start, and leaves `ledger.sqlite` and `ledger.sqlite-wal` unchanged.

After a failed fsync, the page cache can hold a commit that the disk lacks. So a node rewrites and fsyncs SQLite's write-ahead log whenever it opens it, and etcd's latest files before etcd restarts on them.
