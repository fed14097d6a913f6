# The rollback that `fleet` printed served a withheld version

**Found by:** independent tester (a model), usage.

**How it showed.** After the printed command, a version that the validation gate had refused was served.

**Cause.** The command named the latest version, and a rollback is served without a trial.

**Fix.** It names the served version.

**Cost.** That rollback also discards the training between the served and the latest version.

**Test.** `tests/server/test_served_version_rollback.py`.
