# Testing a candidate's failures

**Problem.** A failed job or a non-finite report has no loss, so the estimates omit it. Two separate rules looked for a surplus of failures, and [testers broke both](bugs/failures-pass-the-gate.md). Each accepted unless a surplus was significant, so noise and repeated trials favoured the candidate.

**Decision.** `serving/failures.py` has one sequential likelihood ratio, for validations and probes. Its alternative is that the candidate fails on 7.5% more devices. It applies only once failures are suspicious, so a fleet without any pays nothing. A candidate then needs a ratio of 1/20. The ratio carries over until an acceptance, and is limited to 100, so a repaired candidate needs about 100 clean reports. It uses only products, since a logarithm is not bit-exact.

| Kind | Suspicious if |
|---|---|
| Non-finite report | The candidate has one. A small fleet whose every validator has a finite loss clears it |
| Refused or diverged probe, a huge loss, or none from a device that has reported one | The candidate has one, or the ordinary jobs have more than the served weights |
| Probe without a loss | The ordinary jobs have more than the served weights, or the candidate more than the census explains |
| Lost probe | The candidate has three, and 1.5 standard errors more than the served weights |

The kinds are separate because each has its own usual share, which would hide the others. The ordinary jobs matter, since an arm of 8 probes lacks a quarter of the fleet once in ten trials. While they are suspicious, the reported losses serve nothing.

**What failed.**

- *Any missing loss is suspicious until the served share is known precisely.* With 30% of the devices never reporting, the served model reached its target after 30 minutes to never, against 20 to 35. Comparing with the census and the ordinary jobs restored 20 to 25, but then 4 of 12 harmful first trials passed. Now a mixed fleet's first trial takes 40 probes of the served weights, and 1 of 12 passes.
- *One or two lost probes are suspicious.* That withheld more candidates that fail silently (4 of 6 against 1 of 6 with a quarter of 300 devices; 1 of 6 with 1,500). It also enlarged trials of healthy fleets that lose 3% of their jobs, once from about 100 probes to 257, and a drift test failed.
- *A long history of the served share.* By reading, firmware that begins to fail at random would then make every candidate `worse`. A trial whose own share differs now replaces the history.

**Validation.** Runs of ten that served a candidate which is always NaN on a tenth, and the versions by which a healthy fleet's served model lagged after two hours. The one run with ten validators was not traced; a first trial asks only nine of them.

| Validators | Random NaN | Served before | After | Lag before | After |
|---|---|---|---|---|---|
| 10 | 2% | 10 | 1 | 1.0 | 1.2 |
| 10 | 10% | 10 | 0 | 1.8 | 1.5 |
| 40 | 2% | 2 | 0 | 3.5 | 4.5 |
| 40 | 10% | 10 | 0 | 2.8 | 8.2 |
| 500 | 2% | 7 | 0 | 2.0 | 3.5 |
| 500 | 10% | 10 | 0 | 2.2 | 4.0 |

**Cost without failures.** The six small tasks gave the same ratios to three digits, with one seed. Of three large tasks with seed 2, two kept their speed-up (10.67 and 3.22). That of the keyword task, which validates, went from 1.58 to 1.56. It was 1.40 before [discarded gains expired](bugs/recurring-gain-is-withheld.md). Only that task was run again after the expiry.
