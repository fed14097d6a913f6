# Review of assumptions, defaults and failure sequences

A model that wrote none of the code read `ledger`, `aggregation`, `server`, `storage`, `client` and `deployment` against the guarantees. Each finding below was reproduced before it was fixed, except that for the spool only the missing expiry was; its effect on a full disk is from reading.

## Defects

| Sequence | Effect | Fix | Test |
|---|---|---|---|
| A custom policy's initial pace has a float `buffer_size` | MessagePack encodes it, but no node decodes it. The node exits at that record, and the log keeps it | The pace is converted before it is logged, as a step's already was | `test_custom_policy.py` |
| `node add --host a..b` | `getaddrinfo` raises `UnicodeError`, which is no `OSError`. All three voters exited at their next heartbeat | Host names are checked label by label, and the API validates members too | `test_member_records.py` |
| The archive directory is not shared, and one node wrote a seal's every extent | That node passed the check against its own directory and completed the seal, which lets all three copies go | It must also see another node's marker | `test_archive.py` |
| A running node falls behind a trim | The snapshot replaced the records that queue repairs. Missing copies went unreported until the next scrub, so `node wait` could pass | A new snapshot starts a walk | `test_repair.py` |
| The fleet is idle or cut off, or ledger time jumps | Every delay is long, and the budget took each device for too slow: a wait of 83 h after an idle week, and of 4.9 h after a 6 h outage | The rule applies only once half of the staleness bound has passed | `test_machine.py` |
| Abandoned partial uploads take the disk below its watermark | Entries expired only at a write, and a full disk admits no upload. The 4 GiB spool could also use up the 1 GiB reserve | The spool stops at the watermark, and a refusal discards idle entries | `test_spool.py` |

The first two share a cause: a record that is valid to write, but fatal to apply. Records with caller-supplied fields are now validated where they enter. Decoding each record before its append would have caught only the first.

## Defaults that changed

| Before | Risk | Now |
|---|---|---|
| Importing a paused export kept its version number | The source may have been resumed since, so numbers were reused | `--next-version` or `--keep-version` is required |
| A caveat said that an import makes revoked tokens valid again | A stolen token worked | The import logs the revocations from `--credentials-from` |
| `export --offline` read only the local disk | It left out archived history: 17 extents of a six-version test | It reads the archives, and continues without one that is lost |
| An export's JSON files had mode 0644 | Device identifiers were readable by every local user | 0600 |
| Clearing `archive_url` asked nothing | Pruning then deletes the only copies | It asks for confirmation |
| Basic authentication worked everywhere | A browser that holds the administrator token attaches it to another site's form | Endpoints that change state need `Bearer` |
| Running statistics bypassed clipping | One update of norm 1e5 among four moved a mean to 25,000 | It counts with at most ten times the median norm. A version of one or two updates has no such protection |

Left as they are, since each is an explicit choice that the docs state: `tls = "proxy"`, pruning, `node remove --force`, and the embedded node's single copy.

## Assumptions

| Subject | Source | Result |
|---|---|---|
| aiohttp's own retry | `client.py` and `payload.py` of 3.14.5, the retry clause of six earlier releases, and aio-libs/aiohttp pull request 13330 | **Mismatch.** Before 3.14.4 it repeats a PUT with the consumed body iterator. The client tests hang on 3.12.15, 3.13.2 and 3.14.0. Now `>=3.14.4` |
| The other lower bounds | The server, deployment, policy, ledger, model and extent tests, with the other direct dependencies, except yarl, at their lowest allowed versions | **Two mismatches.** typer 0.15 has no `Literal` options, so every command failed. msgspec 0.19 decodes a `memoryview` with the wrong length, and before 0.21 its `ValidationError` is no `ValueError`. The simulator's tests were not run this way |
| `Expect`, RFC 9110 10.1.1 | Quotations in public repositories, not the RFC itself | **Mismatch.** aiohttp waits for the 100 without limit, and a 417 ended the upload. The client now repeats it without `Expect` |
| Preconditions and ranges, RFC 9110 13 and 14 | Quotations and a section-by-section summary | **Mismatch.** `If-Match` was ignored; now 412. Ranges, `If-Range` and `If-None-Match` agree |
| HTTP/1.1 framing and httptools 0.9.0 | 24 raw requests to a node: pipelining, conflicting lengths, transfer codings, bare LF, folding, HTTP/1.0, absolute form | **Mismatch.** httptools skips the body of a request with `Upgrade`, so a chunked upload that offered h2c got `wrong_length`. Fixed. A request without `Host` was served, although RFC 9112 asks for 400; that was fixed later |
| etcd | `etcdserver/v3_server.go` at commit 00a36b4 | Agrees. A delete in the failure branch sends a transaction through Raft, `DeleteRange` always goes through it, and a transaction of serializable ranges needs no quorum. The second pass covers the WAL reader |
| obstore 0.12.1 | Its type stubs for `put` and `RetryConfig`; Garage on loopback | Listing continues past 1,000 objects. Objects above 5 MiB go in parts, which a killed node leaves behind; the docs now ask for the permission and a lifecycle rule |
| SQLite | Descriptions of `PRAGMA synchronous` in the documentation of its bindings | Agrees. WAL with `FULL` syncs each commit |

## Suspected, and not a defect

- 150 random histories of 40 versions, with norms from 0 to 5e5, gaps up to ten years and bounds from 0 to 5,000, made the default policy fail no step.
- By reading only: rollback and evaluation against pruning, late duplicates of each record type, garbage collection against a commit that timed out, and receipt lookups across a seal.

## Second pass

Another model, which also wrote none of the code, read all of `src/` and the C client. It looked at what the first pass had not: versions, the environment, and what each library does on a repeated or failed call. Each fix has a test that failed before it.

| Subject | Source | Result |
|---|---|---|
| etcd's versions | Its changelogs for 3.4 and 3.5, the 3.7 upgrade guide, the table of bugs in `tests/robustness/README.md`, and the note on upgrading from 3.5 to 3.6 | **Mismatch.** Any program named `etcd` was used. With 3.3.15, `cluster up` printed nothing and the nodes retried an unknown flag without end; 3.7 has removed another flag that we pass. 3.5.0 to 3.5.5 can skip or repeat entries after a crash, and we stop etcd only with SIGKILL; since a key's `version` numbers the records, that member would renumber them. 3.6 takes a learner that 3.5.1 to 3.5.19 promoted for a learner again, and every restarted voter is one. Now only 3.4 from 3.4.16 and 3.5 from 3.5.6 are accepted. Only 3.3.15 was run; the rest is from reading |
| etcd's other known bugs | The same table | Not reachable. The compaction bugs need a deleted key or a writing transaction that reads an old revision, and we have neither. The lost write needs a cluster of one, which only the offline reader uses. The follower already distrusts watches |
| etcd's WAL | `wal/decoder.go` and `wal/wal.go` | Agrees on frames, padding, the running CRC, entries that replace earlier ones, and snapshots that count only once committed. We stop at any bad record, where etcd refuses to start unless the record is torn; the disk then ranks as older, which the gate tolerates for one disk |
| obstore's directory store | Experiment | **Mismatch.** It renames a file into place before any fsync. We synced afterwards, which is enough for a new object. But any node may repeat an upload after the local copies are gone, and a power loss in between could leave an empty file as the only copy. We now write, sync and rename ourselves. The test checks the order; no power loss was injected |
| obstore's environment | Nine `AWS_*` variables, against two servers on loopback | **Mismatch.** `AWS_ENDPOINT_URL_S3` replaced the endpoint of the logged URL, so the history went to another server. It is now refused. The URL wins over `AWS_ENDPOINT_URL`, `AWS_REGION` and the others, and an invalid value is reported as an outage |
| Repeated fields, RFC 9110 5.3 | Experiment with httptools 0.9.0 | **Mismatch.** The last field won, so a split `If-Match` list was misread and two sample counts were accepted. They are now joined with a comma |
| Transfer codings, RFC 9112 6.1 | The same | **Mismatch.** llhttp accepts `gzip, chunked` and passes on the compressed bytes. It is now 400. The RFC suggests 501, but our clients repeat every 5xx |
| `Content-Range` on `PUT` | Reading the C client against the receiver | The C client sent it with every upload, and a node writes every ranged body to its spool. A whole payload is now a plain `PUT`, for 20 bytes of flash |
| Member records | Reading | The API accepted the removal of a voter or of the embedded node, which then exits at every start. Only the command line checked this. It is the first pass's pattern again: valid to write, but fatal to apply |
| SQLite's WAL at close | `sqlite3WalClose` in SQLite's source, and an experiment with 3.40.1 | **Mismatch.** The connection that found a damaged WAL copied the frames before the damage into the database and deleted the WAL. We first left that, because Python 3.11 cannot turn off the checkpoint at close. But it needs an exclusive lock, which a read-only connection cannot take, so that now does the check. The tests found two more ways to lose the WAL: `CREATE TABLE IF NOT EXISTS` overwrites it if its first commit is damaged, and SQLite deletes it beside an empty database |
| `Retry-After`, RFC 9110 10.2.3 | Reading | **Mismatch.** Both clients ignored the date form, which only a proxy would send. The Python client now obeys it. The C client has no clock, and keeps its own backoff |

Left as they are:

- If etcd's hashes differ but every record has its checksum, a member counts as intact. The known causes of such a divergence are in the versions that are now refused.
- A chunked request always ends its connection.
