# The upgrade credited a release to a hook that had refused it

**Found by:** an independent tester (a model), upgrades.

**How it showed.** Under 0.4.0, the operator replaced the hook during a release, and the new hook refused that version. After the upgrade, the coordinator made it stable. In a second case, the upgrade aborted a release whose acceptance was 200 trials old, and said that the gate had not accepted it.

**Cause.** The upgrade named the present hook for any offer with scores, but format 4 keeps an earlier hook's scores. The state has only the latest trials.

**Fix.** The hook comes from the evaluation that accepted the version. An abort's cause now says that no acceptance is on record.

**Cost.** The upgrade aborts a release whose acceptance has left the state: after 2,000 evaluations under a hook, or after 200 trials if its stages ask for no reports. Continuing it could serve a refused model, and the next release follows by itself. The tester's second script therefore still shows its abort.

**Test.** `test_upgrade_credits_a_release_only_to_the_hook_that_accepted_it` in `tests/rollout/test_waiting_versions.py`.
