# The last of three moved voters never started

**Found by:** independent testers (models), operations and storage.

**How it showed.** After two voters had moved to new hosts, the third replacement waited for its snapshot forever.

**Cause.** A starting node asked for the snapshot at the addresses in the manifest, which are those of the last seal.

**Fix.** The attempts alternate between the addresses that the node knows, from `node.toml` or its earlier state, and the manifest's. Either can be the outdated set.

**Cost.** None known.

**Test.** `test_all_voters_move_without_a_seal_between_the_moves` in `tests/deployment/test_membership.py`.
