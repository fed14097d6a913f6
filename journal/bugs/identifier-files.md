# `revoke --file` revoked other devices than the file named

**Found by:** independent testers (models), usage and operations.

**How it showed.** A row of the `tokens.csv` that `enroll` wrote for `+41790000017` left that device valid. A final `Total,2` revoked device `2`. A preamble `Device,E450` was taken for the header, so the wrong column was read.

**Cause.** The reader did not reverse the writer's apostrophe. A total was recognized only in the identifier column. The first line with a known column name always won.

**Fix.** The reader reverses the escape, and reads the `.jsonl` form too. A number after a summary label is skipped if it is the count of the rows above, and is otherwise refused as ambiguous. A second line that could be the header is refused. Choosing the better header instead was considered and dropped: under `id,type`, the row `abc,meter` would win silently.

**Cost.** A literal identifier such as `'+1` must be written as `''+1` in CSV. A file whose identifiers have no digit, and which has a cell such as `meter`, needs `--column`.

**Test.** `test_written_tokens_read_back_as_the_same_identifiers` and new cases of the two parametrized tests in `tests/deployment/test_enrollment.py`.
