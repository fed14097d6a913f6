# Review of the fault tests that were changed after they failed

By a developer (a model) who wrote none of those changes.

| Change | Verdict | Now |
|---|---|---|
| `c5b126f`, `b81f2d1`: `erasure` lowered the age of files and of the spool | Weakened: the defaults broke guarantee 32 at a short age | Restored, and [the system fixed](bugs/erasure-waits-for-files.md) |
| `f07589c`: `erasure` recomputes no steps | Not weakened. That scenario never checked guarantee 8, the only user of the result. Check 32 still judges every refused download | Kept |
| `0907d0a`: a second search for payloads | Not weakened. Both searches must find nothing expired | Kept |
| `dea2592`: check 12 ignores timeouts after the load | Weakened: 64 clients are no overload, and 1.9% starved | Restored, and [the system fixed](bugs/receipt-lookups-starve.md) |
| `overload` is exempt from the failure rate | Not weakened. Guarantee 12 excludes overload, and the scenario requires a minimum rate | Kept |
| `b1d5e4a`: check 24's best loss became a range once devices validate | The exact value was wrong there, but a wrong decision inside the range passed | The logged `best_loss` must lie in the range and determine the decision |
| `7d62b85`: its test asserts only the decision | Weakened: the example history failed for another reason | The example is complete, and the test asserts no violation again |
| A run on separate machines lowered `report_timeout_seconds` after the gate stalled | Weakened: it hid a bug, which is fixed only in part | `lost_validations` crashes nodes under the default; see [below](#lost-validation-requests) |
| `3a9510b`: `overload` waits 10 s for status instead of 2 s | Judged from reading. No guarantee bounds the status under overload, and 10 s is what `fedpace status` waits. `/ready` still has 2 s, and the restore limit is unchanged | Kept. It was not rerun with 2 s, for lack of eight idle cores |
| `7fdf56e`, `2b05801`: a cheaper curve in the recorder, and six processes in `failover` | Not weakened. The offered load rose from 460 to 462 sessions/s, and `failover` keeps the default curve. A saturated recorder offers less load, and times out by itself | Kept |
| `9d7f4a2`: check 8's tolerance | Weakened: beside an outlier it hid 12 missing updates among 200. The original tolerance ignored a rounding that the format prescribes | Each weight may err by 1%, and the errors add as independent terms. Beside that outlier the tolerance is 2 updates, against 1 originally. With 50 equal terms it stays 12% above the original, at 0.005% of one update |
| `af71652`: larger updates before the load | Not weakened. It gives check 30 evidence, without which it fails | Kept |
| `322d6ac`, `101c4f5`, `6e30faf` | Faults of the tests: a payload that no version needed, a filler file that a power loss restored, and a set-up that hit the quota before the step under test. No assertion changed | Kept |
| Faults on other machines are logged 0.5 s early | Not weakened. It allows for the injector's clock, and no local scenario does it | Kept |

## Lost validation requests

`lost_validations` first also required a new trial within 60 s of time with a quorum. Its one run passed with 43.9 s, but only because the load ended. The ledger shows why: a crash of all nodes lost the responses to some requests of trial 91, which then stayed open for the last 62 s. Such a request looks like a slow device's, so the trial waits up to `report_timeout_seconds`, 900 s. A longer run or another seed would have failed.

The bound was then changed to count only the time from a decision until the next trial. An independent tester (a model) showed that this passed a trial that stayed open for 970 s, and a run with too few trials to reach the bug, which needs 32.

The delay of an open trial is [fixed](bugs/lost-validation-requests.md), so the first bound is back. A run also fails unless over 32 trials began after a lost request.

## Failpoints

A scenario's time could end before its shuffled faults did. `every_failpoint` and `unusable_voters.full_disk` now inject each crash once, and report a violation if no node crashed there. `test_every_failpoint_is_required_by_a_default_scenario` compares their lists with the source.

## Skipped tests

Six of the eight checked the arithmetic of the household models, and need no real data. They now run on generated readings, the two with torch under `make test-external`. The other two measure learning on real readings, which the repository may not contain, and stay skipped without them.

## Two tests that changed after release 0.2.0

- `test_damaged_key_is_found_before_joining_member_inherits_it` now polls again after `MinorityError`. It still passes only on a `CorruptionError` that names the damaged key, so a check that missed the key would time out. As strict.
- `test_failing_seal_writes_one_set_of_files` now compares the sealed state with the seal's own sequence number, which must be at least that before the test. It gives up only that no maintenance record comes between, which was never promised. The bound on the written ranges is unchanged. As strict.

## A crash during a trigger

For a while a crash was dated from its failpoint. That exempted every node, and the deadlines too, for longer than release 0.2.0's harness did. One version of the rule logged no downtime if the trigger had restarted the server, so `embedded` failed guarantee 12 for five seconds in which the harness had killed the only node. Release 0.3.0 kept one exemption, for the requests that the dead process could not answer. It is [gone](bugs/failpoint-crash-time.md).

## The harness of release 0.4.0, against that of `c518c5e`

By a tester (a model) who wrote none of these changes, from the differences to `9d7aaed` and `c518c5e`.

| Change | Verdict | Now |
|---|---|---|
| `unusable_voters.full_disk` blocked the third voter's ports instead of killing it | Weakened: it hid a loss of availability against release 0.3.0 | Restored. It failed, and the system was fixed. The variant is `full_disk_with_vote` |
| `catch_up` and `damaged_snapshot` lost their long pause, and the partition covered only etcd's ports | Weakened, likewise | Restored. `catch_up` failed, and the system was fixed. The variants are deleted, since a silent voter now keeps its vote |
| Their lag counts from the leader's index after 10 s, instead of adding 1,500 entries | Not weakened. Both fail unless the member needed a snapshot | Kept |
| `full_disk_cold_start` was unchanged, but its lagging voter is now removed | It no longer had three voters | It runs with and without that vote |
| Check 28 skipped a probe's decision, and let probes accept for two versions after the first validation request | Weakened | The counts must not exceed the probes' updates, and an acceptance needs a result and must precede that request. Check 45 covers fleets without validators |
| `pin` and `channels` omitted check 28 | A gap | Both have it. Only its rule that an accepted version is served at once gives way to 35 and 38 |
| With channels, check 10 compared only each device with itself | Weakened, since 38 compared only the devices that can never be in the canary | 38 requires each device's exact version, in an order that all answers agree with |
| Check 29 took a pruned version for a probe if its first reply said so | Weakened: a wrong deadline of 1 ms passed | The receipts of that version's updates must have the weight 0 |
| Check 9 requires the weight 0 of an update from a probe, and compares only the others | Not weakened. The ledger says which are probes | Kept |
| The operator's random rollbacks pass `--no-pin` | Not weakened: that is the rollback of both earlier releases. But the default met only two kinds of fault | Kept. `administration.*` rolls back with the default at random times |
| A process stops at a failpoint and is killed inside the logged fault, and `Downtime` is deleted | Stricter: check 12 has one exemption fewer. `crash_during_cleanup` keeps its random draws | Kept |
| Check 28 takes a report after an `ignored` one as the first only if a `resume` overlapped the two | Stricter than 0.3.0, and necessary: a pause ignores reports | Kept |
| A node counts as restored only with three voters | Not weakened. It has the same 90 s for more | Kept |
| The loss of a voter that the cluster replaces excuses no stall | Stricter | Kept |

## Other tests that the new gate had loosened

An independent check (by a model) found four looser bounds in `tests/policy/properties`, and two tests
with easier inputs. Each original bound or input is back, as a strict expected failure where it fails:
both drift tests, the rollback with reported losses, the recovery after harmful training, and two devices'
high losses in the trend. The gate's state may now take 200 kB instead of 150, and the test of five
devices runs for two hours instead of one.

`test_snapshot_during_defragmentation_replaces_the_member` failed once at a load average of 80: the
member's log shows that it never needed a snapshot. The test now commits twice as many entries first.
It then failed again on an idle machine, and was weakened for a time. Both failures were the test's: after
it has sent a snapshot, etcd's leader compacts nothing for 30 s (`releaseDelayAfterSnapshot`), and the
member had just received one in its rejoin. That was also the snapshot that seemed to have gone unnoticed. A
run that committed its entries within the 30 s let the member catch up from the log. With 5,800 entries in
29.7 s the member was not replaced; with the leadership first moved to the other voter, in 25.8 s, it was
(one run each). The test now moves the leadership, is strict again, and also requires the guard's message.

`tests/deployment/test_voter_loss.py` was written as an expected failure, with a sleep of 8 s for the replacement
and 8 s for the next check-in. Each failed once on overloaded cores, where the logs show normal progress. It now
waits for the voters in the status, for the manual's 90 s at most, and for the check-in with the usual timeout.
Without the fix, neither ever happens.

## Existing tests that changed after `35832b17`

By a tester (a model) who wrote none of these changes. Changes of a path, added cases and removed expected-failure marks are not listed.

| Change | Verdict |
|---|---|
| `test_former_voters.py` replaced the test of two old disks | Weakened in one case: no test kept old disks with equal logs from starting while the current voters answer. Restored. The exit of a second cluster is still asserted, since the expected failure accepts only its own exception |
| The planner removes a silent voter without a spare after 300 s, not 10 s | A change of the product. Both timeouts are asserted to 0.1 s. The flapping test keeps its limits |
| A removed voter replaces a full disk in a cold start | Stricter: it was an expected failure, and now also checks the records |
| The membership model has added nodes and provisional rosters | Not weakened. The earlier bounds and counterexamples remain |
| `test_leadership.py`: a fast voter claims publication, instead of the slow one naming it | As strict, with `test_slowness.py` for the choice of the fastest. Only the scenario `slow_nodes` connects the two halves |
| Without losses, the test of sensitive values requires that no version is rounded | Stricter for the loss. The earlier assertion required the harmful rounding |
| `test_refused_jobs.py` runs with and without the gate | Not weakened. Without the gate, every version still counts |
| `test_broadcast.py` counts calls, not waits | Not weakened. The counts are the same, and a new test requires no wait |
| `test_clock.py`: the reset of usage passes, and a new expected failure covers the allowance | Not weakened. The first body is unchanged |
| The digest of `fedpace-4` | That policy is not released. The released policies' digests are unchanged |
| `conftest.py` fixes the BLAS and NumPy kernels | Not weakened: it selects the BLAS kernels on which three seeded tests had failed. The bit-exactness test still covers the CPU's own |
| `test_tutorial.py` follows the new tutorial | Another program, with stricter checks of the roll-out. It no longer runs on one node, nor compares the replayed updates with the fleet's count, since this fleet never ends. Checks 1 and 7 do both |
| Check 12 accepts the reasons `forbidden` and `precondition_failed` | Not weakened. It requires an excluded device, or too few devices for a whole interval |
| Checks 10, 28, 29 and 38, and the sequences of `unusable_voters` | Stricter, as [above](#the-harness-of-release-040-against-that-of-c518c5e). Each of the six earlier mutants of check 38 has a counterpart |
| `test_tensor_scales.py`: the rollback's test skips probes | Not weakened. The frozen values are now compared at every tick, and only the trained ones at the last version that is no probe |
| `test_data_cap.py`: under the minimum cap, any device trains on the first day | A change of the product, which now spreads those jobs over the month. The first assertion remains for one device, and 100 others must train by the month's end |
| The planner invites only the node of a domain without a voter, up to four times | A change of the product. The test still requires that another node follows |
| `test_batching.py`: shorter intervals at 50 and 100 uploads/s | A change of the product, with the same tolerance |
| The recorder downloads each version before the load, for check 30 | This tester's own change. Another developer (a model) found that it only adds evidence |

## The external recorder's new options (`67164efc`)

By a reviewer (a model) who wrote none of this change. Judged from reading; nothing was run. **Not weakened:** a run without the new options has the same workload, commands and guarantees as before.

| Change | Verdict |
|---|---|
| The operator waits 5 s for a status instead of 2 s, in every run | Not weakened. Here a status only supplies a rollback's target and the samples of check 44. A timeout skipped the rollback or the sample, and no check reads its duration. `/ready` keeps 2 s |
| `--administrators` replaces the operator | A new mode, with the guarantees and tasks of `administration.nodes`. Like that scenario, it retires no keys (23), and has no random pauses or changes of `max_staleness` and the policy. So it adds to a default run, and does not replace one. Its `--validator-fraction` stays 0.03, against the scenario's 0.5 |
| That mode removes guarantee 14 | Not weakened. `check` adds it if the fault log has a partition, as before |
| `archive_outage` is matched as a substring of the kind | Not weakened. It selects the guarantee for more logs, and a check without evidence fails |
| The kinds `lose_voter` and `lose_domain` add guarantees 37 and 33 | Stricter, with two gaps. Without `--failure-domains`, check 33 silently omits its bound of 3 s. And both checks read only faults of exactly that kind, so `lose_domain_b` beside `lose_domain` is not checked |

The [two histories](separate-machines-0.4.0.md#the-first-history) of that mode do not list guarantee 33, so they checked the loss of a site only by the common guarantees.

## Existing tests that changed after `0998d574`

By a reviewer (a model) who wrote none of these changes. Judged from reading. Changes of a path or signature, added cases and removed expected-failure marks are not listed. **No scenario's limit, timing, workload or seed changed.**

| Change | Verdict |
|---|---|
| `cd462e9c`: a fault's stall omits the nodes of an earlier fault that is still open | Not weakened. Only `failover` bounds that stall, and its faults never overlap |
| `test_sum_tree.py`: 96 nodes instead of 16 | As strict for the totals and the four faults. That a working holder stays in the plan is no longer promised, so the test requires that it is not marked slow |
| The tree of sums needs 25 holders instead of 8 | **Less coverage**, although no scenario changed. The largest has 12 nodes, so only that unit test, with a mock for the calls, runs the tree |
| `test_curl_walkthrough.py`: 9 steps instead of 10 | The guide lost its step on compact transfers, which the tests of the API and both clients cover |
| The planner removes a silent voter after 15 s, not 10 s | A change of the product, which dropped the later wait of 5.5 s. Still asserted to 0.1 s |
| `test_voter_manager.py` no longer expects `unblock_streams` | That function is deleted. A stricter test commits on real members during the removal |
| `test_connections.py` prepares an empty response | Not weakened. The close is still injected, and the assertions are the same |
| `test_device_tls.py` compares an unlimited handshake with a plain context's | As strict before OpenSSL 3.5. It now also asserts the selected context |
| `test_workers.py` offers only `http/1.1` | Not weakened. The Python client asks for no ticket, and every other client must still resume |
| `test_device_blocks.py` seals without reuse | Its original workload. `test_shared_blocks.py` covers pruning with reuse. No scenario has the 524,289 devices that reuse needs |
| The request queue's and the gate's tests | Not weakened. Every earlier seed and limit remains, and four expected failures now pass |

Three expected failures accept `pytest.fail.Exception`: two in `test_stale_data.py`, and one in `test_linked_models.py`. A timeout raises the same exception, so a hang there counts as the expected failure. A test that only sleeps confirmed that.

## The fault order of the promise check on separate machines

By a tester (a model) who wrote neither the product nor these [histories](promise-check-0.4.0.md#before-the-freeze). Judged from their fault logs and reports. **The later histories are not as strict as the first,** although the checks and their limits are the same.

| Change after the first history failed | Verdict |
|---|---|
| Site a's pause moved from 39 s after site c's return to before site c's outage of 45 s | **Weakened.** In the first order, site a still had two votes, and service stopped for 16 s, against guarantees 16, 26 and 33. The system was not fixed. Instead, `1c7f2f41` added the precondition that a returned domain has its vote back. The later order meets it, so it supports only that narrower promise, and the first order should be expected to fail still. That history did not record whether `under_replicated` had ended, which the manual already required |
| The destroyed voter returns with an empty disk after 79 to 94 s | A valid correction with **less coverage.** Check 16 requires every node of a fault to serve again, so the first fault log could not pass. The return adds a rejoin. But the last power loss now hits six nodes, where it had hit the five survivors of a permanent loss. Service resumed from that within 14 s in the first history, and no later one repeats it |

A history as strict as the first would keep its order, with the stall as an expected failure, and return the voter only after the last power loss. `docs/known-issues.md` does not list the stall.

## Existing tests that changed after release 0.4.0

By a developer (a model) who wrote none of these changes, from the differences between `082182f4` and `b827911e`. **No scenario's limit, timing, workload or seed changed.**

| Change | Verdict |
|---|---|
| `283e1b58`: checks 11 and 12 omit an abort's two versions from staleness | A change of the product, and as strict. Without an abort the checks are identical. With one, the logged staleness must still equal the count, and check 38 matches those versions with the aborts' records. Two gaps are closed: no test of the checks had an abort, and after a change of `max_staleness` check 12 still counted those versions, so it accepted a false `too_stale` |
| `a0688699`: the power loss is split into two functions | Not weakened. The files that may be torn are still those written from 2 s before the cut |
| `547bf086`: a test's setup repeats `isolate_pair` until etcd answers | As strict. The test's claim is that the removed voter does not rejoin, and it searches that node's whole log, so a repetition only gives it longer to do so. Why etcd once did not answer within 3 s is still unknown |
| `6e7932a8`: three barriers before a test damages a member | As strict. A barrier deletes an absent key and adds no revision, so the same record is damaged. The test still requires the reason for the refusal in the log before the promotion |

Guarantee 28 has its wording of release 0.3.0 again. Guarantee 45's "or reported losses" followed a change of the design, not a failing run: until [now](fault-suite-gaps.md), no history had a loss.

## The bound on a flapping site's votes

An independent tester (a model) noted that `8ca4e62e` **weakened** `test_flapping_node_regains_its_vote_only_a_few_times_a_day`. It allowed a site that fails every five minutes two or four votes a day, and now covers only nodes without a declared domain.

That bound contradicts [a prompt return after any outage](bugs/returned-domain-waits-for-vote.md#second-attempt), without which guarantee 33 does not hold. Its author kept two others, each with a test in `tests/server/test_voter_planner.py`:

- A site's vote moves only for an outage of at least 15 s, or 300 s if no node can stand in.
- A site that fails during every join displaces a working voter at most seven times a day.

A site that completes each join and then fails for longer has no daily bound. The scenarios `voters.flapping_*` are unchanged, and declare no domains.

## Changes after b827911e

The verdicts are those of testers and a developer (models) who did not write the changes.

| Change | Verdict |
|---|---|
| Checks 8, 28, 38 and 40, and check 33 without domains | Stricter |
| Checks 33 and 37 omit an operator's pauses, and check 45 admits decisions on losses, which have their own check | Looser, and justified: no earlier scenario had either |
| Outages and total faults follow the current voters | As strict |
| An update that lacks `minimum_device_count` may be rejected after 65 s instead of 60 | Follows the documented time |
| The clocks of `SignFleet` and `test_buffer_units.py`, which count records, omit those of sampled jobs | They restore the earlier timing. With the slower clock, 2 of 16 seeds of `SignFleet` rose by over 5%; see below |
| `test_zero_model_learns_from_a_minority_with_large_updates` without losses: seed 0 is an expected failure, and seed 4 passes | **Weaker.** Seed 0 passed before the change of the policy's transport, although four of six seeds failed then too |

Another developer (a model), who wrote none of these changes, reran the earlier forms.

| Change | Verdict | Now |
|---|---|---|
| The slow class must be within 10% at hour 8 instead of 6 | **Weakened.** Three seeds measure 1.109, 1.061 and 1.093 at hour 6, and the test's is the first | The limit at hour 6 is back, as an expected failure |
| `SignFleet`'s clock | **Weakened.** A slower fleet is a valid one, and the test's own seed 1 rises by 8.7% with it; seed 12 by 5.6%. Trusted slopes accept a rise of 1.4% in each trial of 24 reports, until the loss level shows the sum. In seed 1, noise also confirmed a gain. [Three fixes](served-model-limits.md#a-slow-rise-under-trusted-slopes) failed | Both clocks run, and seed 1 of the slower one is an expected failure |
| The clock of `test_buffer_units.py` | A fault of the test. A model with running statistics starts no trial until they have settled, by design, so equal weights require that the first trial comes later | Kept |
| The expected failure for a tenth of lost jobs moved from seed 1 to 11 | **Weakened:** it dropped seed 1, which fails | Both seeds are expected failures |
| That for a region with indistinct updates moved from seed 65 to 113 | Not weakened. Seed 65 peaks at 1.016, but the census reports an absence 32 minutes before the outage, so it shows nothing | Kept |
| The heavy-tailed gain has 72 versions instead of 36 | Not weakened while it is an expected failure, since a miss at 72 is one at 36. The light tail keeps 36 | Kept |
| The zero model's seed 0 | Its limit is unchanged. It had [passed by chance](bugs/minority-with-large-updates-is-withheld.md), and seed 4 is the only one of six that passes, so it shows little | Kept |

## Existing tests that changed from `209b77d1` to `b34d6cc4`

By a tester (a model) who wrote none of these changes, from reading the differences of 25 files. Another developer (a model) made the changes in the last column.

| Change | Verdict | Now |
|---|---|---|
| `test_improving_slow_devices_...`: the served model may lag 18 versions instead of 3 | **Weakened.** It follows an intended wait, but no longer shows that slow validators do not set the pace. 18 versions are two of their reports, where the name said one | The limit of 3 is back, as an expected failure, and the name is corrected |
| `test_next_stage_decides_from_its_own_devices`: an exact count of requests became a bound of k (1 + ln(n / k)) | **Weaker,** as the sample by rank requires. The sample's size stays exact, and an abort on 256 reports is asserted to wait for the stage's end | Kept |
| `test_failures_of_a_later_candidate_...` and `test_stage_needs_more_reports_...`: 32 requests became a sample of 32 | **Slightly weaker:** nothing bounded the requests | Both have that bound. The second adds two standard deviations, since it makes 96 requests for an expected 87 |
| `test_silent_device_is_asked_once_...` allows the promotion an hour later | A stage now starts at its first request. The count of requests is unchanged | Kept |
| `test_publisher_promotes_and_aborts_...` checks that no canary is asked in its third release, instead of the first two | **Slightly weaker.** It avoids that a canary's announcement now gates later versions | Kept |
| `test_stage_trials.py`: -40.9% instead of -39.6%, and another setup for late reports | As strict | Kept |
| `test_slow_name_server.py`, `test_biased_slopes.py`, `test_failures.py` and `test_slow_class.py` | As strict. Each keeps its cases, and adds an expected failure | Kept |
| The client's `test_failures.py`, `test_census.py` and `test_recovery.py` | Stricter: a check of the NaN report, and two expected failures that now pass | Kept |

The other files changed only in helpers, or by additions. The tester also noted that `test_displacing_requests_stay_within_the_budget` checked no verdict on a sample that the budget had cut short. That was [a bug](bugs/frequent-devices-fill-a-stage.md), with its own tests now.
