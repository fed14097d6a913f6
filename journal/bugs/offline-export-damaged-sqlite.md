# `export --offline` failed on a damaged SQLite log, and on a read-only disk

**Found by:** independent tester (a model), operator's tools.

**How it showed.** One flipped bit in the first frame of the write-ahead log gave `ends at record 0, but record 284 was committed`, and no export. On a read-only mount, the command failed on its lock file.

**Cause.** The command opened the log as a node does, which refuses any damage, and SQLite ignores every frame after a damaged one. The lock was opened for writing.

**Fix.** The command reads a private copy under a shared lock. If SQLite finds that copy too short, the frames up to the last intact commit are applied directly, since a later frame usually replaces the damaged page. The records' own checksums find what remains. The export then ends before the first damaged record, names the lost range, and exits with status 1.

**Cost.** A temporary copy of the SQLite files. A log whose manifest or table structure is destroyed still cannot be exported.

**Test.** `tests/server/test_offline_sqlite.py`.
