# An integer in a float field failed the verification

**Found by** the fault scenario `administration.nodes`, an hour after the change that caused it. No release had it.

**How it showed.** `fedpace verify` reported that a snapshot differs from the replay, although every version was reproduced. It needed 1,024 validation reports.

**Cause.** The gate capped its float `tail_report_count` at the integer 1,024. Decoding a snapshot converts that to 1024.0, the replayed state keeps the integer, and their encodings are compared.

**Fix.** The gate stores a float. Any other such field would fail likewise, so the verification also passes the replayed metadata through the decoder. With only that second change, the same export verifies.

**Cost.** One more encoding and decoding of the metadata for each range of seals.

**Test.** `test_integer_in_a_float_field_is_no_difference` in `tests/server/test_parallel_verification.py`.
