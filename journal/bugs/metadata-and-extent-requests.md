# The administration API revealed, converted and trusted too much

**Found by:** a code review (a model), and the first test of 0.4.0's commands at format 5.

**How it showed.**

1. `admin/metadata` gave a monitor token device identifiers and their reports, without an audit entry.
2. With 120,000 revocations, each such request blocked the ledger's event loop for 0.31 s.
3. At format 5, every changing command of 0.4.0 ended with `KeyError: 5`.
4. `admin/extents` with a wrong checksum marked an intact copy as corrupt, and a length of 2^44 was an internal error.

**Cause.** The first three returned the whole stored state, converted value by value. The repair queue trusted the checksum of any failed read.

**Fix.** A monitor gets only a list of fields that name no device. Revocations bypass the conversion. A command names the format that it reads, and one that does not gets the fields of format 4. It is recognized by the lack of any `User-Agent` or `Accept` header, so that other tools see the real state. A queued extent counts as corrupt once another copy has its checksum, or once a scan of the ledger finds it. Lengths and offsets are bounded.

**Cost.** A command of 0.4.0 behind a proxy that adds those headers still fails at format 5, as do its `export`, `verify` and `audit`, which read the history itself. The only copy of an extent is reported as corrupt one scan later.

**Test.** `tests/server/test_admin_reads.py`, `tests/extents/test_wrong_checksums.py` and `tests/compatibility/test_operator_commands.py`.
