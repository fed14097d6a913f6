# Device endpoints accepted Basic authentication

**Found by:** independent tester (a model), clients.

**How it showed.** A check-in with the token as a Basic password got 200. The docs allow Basic only for read-only administration. A browser that remembers an administrator token for the dashboard would add it to a check-in that another site causes.

**Cause.** Only the administration endpoints that write checked the scheme.

**Fix.** The device endpoints make the same check.

**Cost.** A client that used Basic, against the docs, gets 401.

**Test.** `test_basic_authentication_reads_but_changes_nothing` in `tests/server/test_authentication.py`.
