# A threshold from during a release omitted the canary's region

**Found** by an independent tester (a model), workflows. The same with exclusions was found by a developer (a model).

**Symptom.** A version was accepted while `region=north` was in the canary, and later promoted by its number. Its threshold for 2% marked 33% of the north's normal rows, for a week.

**Cause.** Canary and excluded devices take no part in the gate's trials, and a threshold did not record that.

**Fix.** From format 5 on, a candidate gets no threshold while a stage with labels is in the canary; a share alone leaves the sample random. The stable version's threshold is not refreshed meanwhile. One that must be computed meanwhile stores those stages, and the first trial after the release replaces it. Devices that leave an exclusion are counted, and once they could change the rate by a tenth, every threshold from a trial that started earlier is due.

**Failed attempt.** The first fix stored the exclusions' selectors at the time of the decision. A further independent tester (a model) showed that it missed devices that return by a change of labels, and an inclusion during the trial.

**Cost.** Such a version cannot start a release. Promoted straight to stable, it has no threshold until the next trial, and status says so. Thresholds from before the upgrade stay until `detection.refresh_seconds`.

**Test.** `test_version_accepted_during_a_release_gets_its_threshold_from_the_whole_fleet` and the next one in `tests/detection/test_trials.py`.
