# When only some devices validate

Release 0.3.0 promised that once any device validates, only a version that reports accepted is served. Release 0.4.0 let probes decide alone unless the validators represented the fleet, and narrowed guarantee 28 to match. Probes cannot see overfitting, so [every false doubt served a worse model](bugs/probes-overrule-validators.md).

| Option | Why not |
|---|---|
| Fix only the false doubts | Ten validators among 200 devices can never be proved representative, so probes would still overrule them |
| Validators decide until a test finds them biased | One test device would decide for a whole fleet, and a biased subset for its first clusterings |
| **Both must agree** | Chosen. It keeps the guarantee and M3 |

These options were compared by argument, not by measurement.

Probes measure the fleet's gain. Their trial then ends as `cancelled`, because only an acceptance may serve, and a validation of the same candidate follows. The validators count as one group. They need not gain, but the sum of their accepted changes may not end over `max_regression_ratio` above its lowest value. If the census has found them biased, they may give back a quarter of their logarithmic gain, as a fitted cohort may. Such a trial sets no detection threshold, which a biased sample would distort.

**Cost.** Each served version waits for the validators' check-ins, and the reported losses no longer serve versions between trials. A test device with other data can veto every candidate. Unless their last result was harm, validators that have left hold the model for `maximum_interval_seconds`, and validation then ends until the next announcement.
