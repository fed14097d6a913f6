# Diverging jobs in a small fleet passed the policy's check

**Found by** the developer (a model), while porting the unit tests of `fedpace-2` to `fedpace-3`, after an independent tester (a model) had shown that they failed there. No release has the bug.

**How it showed.** Twenty devices reported no loss, and 40% of the jobs diverged, on any device. The served loss rose 2.3 to 4.3 times in five of six seeds. Fleets of 100 and 2,000 were protected.

**Cause.** Without losses, the slope of the mean update can accept a candidate, unless the norms have a long tail. That tail was measured on each device's mean norm. A device that reports many times in a window averages its diverging jobs with its healthy ones.

**Fix.** The tail is also measured on the last 128 single norms. The served loss then stayed at its start in all six seeds.

**Open.** A single device with ten concurrent jobs still reached 1.7 and 1.9 times in two of six seeds: the margin of error comes from the differences between devices, and is then 0.

**Cost.** 128 values of state. A small fleet with long-tailed norms and no losses needs falling norms for an acceptance, as a large one does.

**Tests.** In `tests/policy/test_default.py`: `test_jobs_that_diverge_on_any_device_do_not_damage_the_served_model`, whose case of one device is an expected failure, and `test_diverging_jobs_damage_the_served_model_only_without_the_guard`.
