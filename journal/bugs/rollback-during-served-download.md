# The Python runner installs a model that was rolled back during its download (open)

**Found by** an independent tester (a model), operator's tools.

**How it showed.** The served model's download took 45 s, and a rollback came at its start. `install` received the withdrawn version, and the next check-in replaced it. The manual said that the runner checks in during any long transfer.

**Cause.** Only a job's transfers are polled. Release 0.4.0 polled none.

**No fix was built.** A poll may itself download and validate, so it cannot run inside those steps. Checking in between the download and the installation would start another download whenever the served model had changed, and a slow device might then never install its first. A fix needs a check-in that only asks for `minimum_inference_version`, and whose validation request is not counted as lost.

The device is in the position of one that checked in just before the rollback, and hears of it later by the download's duration.

**Test.** The expected failure `test_model_that_is_rolled_back_during_its_download_is_not_installed`.
