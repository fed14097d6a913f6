# Copies stayed in one failure domain

Found by an independent tester (a model), storage.

With the domains a, a, b, a, files that were written while the node in b restarted had all three copies in a. The recorded holders were all members, so no repair added one.

Such a payload file now has a fourth holder in another domain, which fetches it. With the fix, 0 of 90 payloads were in one domain after `node wait`. The cost is that fourth copy.

Test: `test_file_within_one_domain_gets_a_copy_in_another` in `tests/extents/test_placement.py`.
