# The share of failing validators grew with each acceptance

**Found by** an independent tester (a model), checking [the test of failures](../failure-shares.md).

**How it showed.** Each candidate was NaN on 1 to 3% more validators, and 2% of all losses were NaN at random. The served model ended with a NaN loss on 11% of the fleet, and that share was still rising.

**Cause.** A trial only rules out 7.5% more than the served weights have, and nothing limited the sum.

**Fix.** The gate follows the share of the reports that fail for both models, which random failures rarely cause. While it is 1.5% above its lowest value, every trial must rule out a surplus of 2%. Summing the trials' surpluses was rejected by argument: each has an error of 2%, and the accepted ones are biased low.

**Limit.** That share shows only what has been served. In ten runs with 200 validators, the served model ended NaN on 0 to 7.5% of them. Probes have no such bound, since no device gets both models: with 2% of random failures, one of eight runs ended at 10.6%, and the others at 3.5% or less. A stage [uses the gate's test](stage-counts-random-failures.md).

**Failed attempt for probes.** The same strict test, once the ordinary jobs' refused share had grown, kept all eight below 4%. But fleets in which 4% of the jobs begin to fail at random then needed 65 to over 180 minutes to their target, with a median of 170 against 48.

**Cost.** A fleet with random failures, in which further devices begin to fail for both models, needs about 500 reports per acceptance.

**Tests.** `test_tolerated_surpluses_of_failures_do_not_add_up`, and the expected failure `test_tolerated_surpluses_of_refused_probes_do_not_add_up`.
