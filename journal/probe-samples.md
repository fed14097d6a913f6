# Which probes a trial needs

## Problem

The [strata by latency](loss-review.md#strata-by-latency) stalled two of eight slow fleets, and three rises of the served loss remained. Each trial was logged beside the true losses of its two models, and its reports were saved, so that rules could be compared on the same trials.

## Slow devices within one round trip

The fleet has 300 devices, of which a slow 30% have their own optimum. The stalled seed's log showed three causes:

- **A sample grew in round trips.** It began with 53 requests, of which slow devices took a tenth, and each addition took another 50 minutes. The budget was at its cap meanwhile.
- **Additions went to all arms,** and ended at the next review. One arm had no slow device among 43 probes.
- **The first trial was cancelled** as outdated at minute 52, when it lacked one response.

A trial that awaits slow devices now asks at once for what the jobs of a round trip pay for. An arm gets further probes while its slow responses, plus half of its pending probes with a long gap, are fewer than two. Fast devices leave that count within minutes, so a shortage shows early. A trial in its first round trip is cancelled only if its responses so far are not promising. The three rules were made together.

| Source | Minute of the first served gain, seeds 0 to 7 | With an opposite optimum: peaks above 1 |
|---|---|---|
| Before | 71, 49, 50, 47, none in 3 hours, 103, 104, none | |
| The three rules | 36, 48, 46, 48, 53, 42, 55, 47 | 1 of 12, at 1.098 |
| And the bound on pending probes | 36, 48, 46, 59, 58, 42, 55, 52 | 0 of 24 |

In the run at 1.098, 8 slow probes were answered and 12 were pending. The stratum's first responses are its fastest, so they had the weight of devices that they do not resemble. The pending probes' part of the stratum may now be at most the share that a trial may leave unheard.

Not built: a timeout after which an arm needs no slow device, since that is the state in which 1.39 times the loss was served. Arms cannot be assigned per device, because a probe is a version.

## Large fleets

`convolution-correlated` with seed 1 still accepted a first candidate with 1.088 times the starting loss, with and without reported losses. Under a job rate, the median gap exceeds every delay, which had turned the strata off: slow devices had 11% of the weight instead of 30%. Delays above 15 minutes now always form a stratum, and that candidate is refused.

**The cost is a round trip.** Its first gain moved from minute 48, by way of the harmful model, to minute 114. The first candidate is trained by fast devices alone, and the next trial waits for the slow ones again.

The gaps' strata also inflated the variance there. The census knows only a lower bound on the gap of a device with one job, so 15% of the responses had 36% of the weight. With first jobs at their own share, a trial of seed 0 had an effective size of 240 instead of 123, and the first gain moved from minute 138 to 87.

Without losses, that fleet's later candidates with 0.5 to 0.7 times the served loss were refused, because the slow devices formed a suspect cluster. Such a cluster is now valid if the slow devices' norms are 1.8 times the others' and fall along the line. That cleared two of three saved trials. After 3.3 hours, seed 1 served 0.37 of the starting loss instead of 0.62, and seed 0 stayed at 0.47, with candidates at 0.28 to 0.30. These constants were chosen on those trials.

## Normalized updates

`feeder_voltage` is an unseen case. It was looked at for this diagnosis, so it is no held-out evidence for the rule below. A trial with 22 probes accepted a true change of +8.8% at a score of -2.6: two classes with eight times the others' loss lost 12 to 17%, and the others gained. Local Adam gives every update the same norm, so those classes had too little weight in the slopes.

Four runs of `bearing` and `gated`, and six of a quadratic task with normalized updates, did not reproduce it: their candidates vary too little. `tests/serving/test_concentrated_losses.py` reproduces the trial, and the rule was chosen there.

| Rule | Accepted of 200, at +8%: gradients | Normalized | At -5% for all: normalized |
|---|---|---|---|
| None | 5 | 45 | 200 |
| Each arm is sized for four devices that hold the loss | 7 | 48 | 200 |
| Slopes rescaled to norms proportional to the root of the loss must rule out 3% at one standard error (kept) | 5 | 12 | 199 |
| Both | 7 | 9 | 200 |

The larger sample was my first guess. It does not help, because the error is a bias. With all of the rules here, the first three hours of that `feeder_voltage` run peak at 1.003; its trials differ, so that does not isolate this rule.

## A cluster that shrinks along the line

With a wrong weight decay and no losses, 2 of 16 seeds of `hazard-3` rose, by 12% and 66%; both had stayed at 1.000 before the other changes. The faulty fifth's slopes were -4.5, -3.5 and -2 in the three arms, and only the first arm's were found. The rest then counted as valid devices with a gain. That case has been used for design before.

Once any slope is beyond the margin, a fleet without losses now sets aside those beyond 0.45 of it.

| Center of the narrower margin | `hazard-3`: peaks above 1.05 | Valid fleets |
|---|---|---|
| The upper quartile | 0 of 20 seeds | 14 development cases were unchanged, but `convolution-correlated` refused a gain of 31%: its upper quartile lies among the slow devices |
| The median (kept) | 0 of 24 seeds | That trial is not contested |

A cluster that stands out in no arm still passes; one of the five saved harmful trials was of that kind.

## Why the goals for the delay are missed

No report shows a slow device's data before its first job ends. A trial accepts once about 88% of the first jobs have ended, which took 34 minutes in the fleet `independent` and 54 in `mostly_slow`. In `all_slow`, the first update takes 20 minutes and its probes 40 more, and each later candidate waits about 27 minutes for its first losses. Probes are now reviewed after every 24th of a trial's duration instead of every 8th; that was not measured by itself. The remaining delay could be cut only by overlapping trials, or by serving before the slow devices have answered.

## Results

Each is one run of the benchmark. The first column precedes the strata by latency, and served a harmful first model on `convolution-correlated`.

| Benchmark | Before the strata | With them | These rules | And [trust after an undecided trial](loss-review.md#the-reference) |
|---|---|---|---|---|
| `benchmarks.validation delay --no-deadlines`, probes | 1.44 | 1.53 | 1.63 | 1.45 |
| Its first gains, in minutes | 39 to 84 | | 39 to 93 | 39, 57, 66, 93 |
| `benchmarks.validation faults --hours 5`: peaks above 1.05, of 120 | 1, at 1.078 | | | 1, at 1.081 |
| The next highest peak | 1.018 | | | 1.048 |

The run at 1.081 is the held-out `siamese-1` with seed 22, reversed updates and a seventh of the losses. A trial of 31 probes accepted it as harmless at a score of -1.2, 18 minutes after the fault. No rule was changed for it, and it peaks at 1.043 with Haswell's BLAS kernels. The four next peaks, 1.035 to 1.048, also have reversed updates and few or no losses. Whether these rules made such peaks likelier was not measured.
