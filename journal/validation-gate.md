# The validation gate

## Problem

Release 0.1.0 served every version. It protected a pretrained model by guessing whether the model was untrained, and by using a timid rate otherwise. From pretrained starts it was 0.55 times as fast as tuned FedBuff with Adam, and it still served a convolutional autoencoder at 1.9 times its initial loss.

A prototype showed the alternative. A tenth of the devices scored the starting model and the current average on the same 16 rows; a test had 48 reports, was decided when 90% had arrived, and passed at a paired z above 2. With a high rate this was 3.3 times as fast as the baseline, and the served loss did not rise. Serving only tested candidates gave 3.0; serving the newest version while the last test had passed gave the 3.3. From cold starts it cost 5 to 11%. The one rise, 7% on Fashion-MNIST, came from validation images that other devices trained on.

The product needed more: no reserved devices, a lifelong gate with bounded traffic, a veto for groups, tolerance of defective reports, and replay.

## Structure

| Question | Options | Choice and reason |
|---|---|---|
| Does a check-in store the request? | A stateless draw, as for admission; a logged record | Logged. Only then does the ledger know which reports are outstanding, which is the only sign of slow devices at the start. It also bounds requests exactly, measures latency without a device clock, refuses unrequested reports, and starts the gate before the first validator trains. Only asked check-ins pay for the append |
| Who decides? | The publisher, in a record; the state machine | The state machine. There is no race with arriving reports and no wait for a publisher. The cost is that the rules are part of the format. Publication records repeat the decisions, so that `verify` has something to compare, and so that replay knows which decisions a step saw |
| Serve the newest version after a passed test? | The prototype's 10% faster variant | No. One bad version would be served without evidence |
| Accept early, and revert on late evidence? | | No. `inference_version` must not decrease. Late reports instead decide whether the *next* trials wait for their group |
| What is a speed class? | The device's last job delay; its report's latency | Latency. A new device has no job delay, and deadlines equalize it |
| When do validators count as gone? | Never; after a time | After a week in mode `auto`, counted from the first version without a report, so that an outage of the whole fleet does not open the gate |

Time constants are shares of the gate's *age* where possible. A trial may last 10% of it, waiting 3% of it is free, and the fleet gives 1,000 reports per age. So the lag is a fixed share of the time to any target, and the total number of reports grows with the logarithm of time.

## Absurd reports

Medians, trimmed means and tight winsorizing were rejected on paper. The objective is the *mean* loss, and the typical failure of a pretrained model is a tenth of the fleet becoming several times worse while the rest improves; all three hide exactly that. The gate therefore discards only what cannot be real (non-finite, 10,000 times the median, negative or repeated among positive and distinct losses), and limits the rest at 10 times the 80th percentile. A separate rule refuses a candidate that is worse for the median device, so that a minority's false gains cannot outweigh it.

## Tuning

The first version was measured end to end on 33 development cases with tuned FedBuff and Adam. Variants of it differed by less than two runs of one variant, because validation delays jobs and so changes the whole trajectory. I then recorded one ungated run per case, with every device's loss on every version, and replayed only the gate against it. The table is from those replays: 10 hours, one seed, 3,000 reports per age, geometric means. Differences of about 0.03 in lag are still noise.

*Lag* is the time at which the served model reaches and holds a loss, over the time at which the newest version does: *early* for the losses of 15 to 60 minutes, and *late* for those of 1 to 5 hours. *Final* compares the two losses in the last hour. *Asked* is the share of check-ins.

| Variant | Early lag | Late lag | Final | Asked |
|---|---|---|---|---|
| First version: each trial judged alone, up to three open | 1.39 | 1.11 | 1.025 | 0.85 |
| + expect the usual share of lost reports, doubt a group only beyond one standard error, and count only gains beyond the noise toward the age | 1.38 | 1.12 | 1.027 | 0.81 |
| + pool the scores of consecutive trials (**A**) | 1.35 | 1.07 | 1.031 | 0.79 |
| A with a pooled z of 1 instead of 2 | 1.35 | 1.06 | 1.027 | 0.78 |
| A with z = 1 instead of 2 at a trial's end | 1.34 | 1.08 | 1.025 | 0.79 |
| A with 1,000 reports per age | 1.35 | 1.07 | 1.042 | 0.57 |
| A with trials of 5% of the age | 1.35 | 1.05 | 1.029 | 0.80 |
| A without the groups' veto | 1.32 | 1.07 | 1.020 | 0.79 |
| A with one open trial (**B**) | 1.33 | 1.05 | 1.025 | 0.73 |
| B, giving up on a flat trial without waiting for stragglers (**C**) | 1.35 | 1.06 | 1.030 | 0.77 |
| C with a bound of 5% on a pooled acceptance's risk (**D**) | 1.37 | 1.06 | 1.034 | 0.77 |
| D with 8 instead of 12 reports at least | 1.33 | 1.08 | 1.034 | 0.76 |
| D with 32 and 40 reports instead of 48 and 64 | 1.29 | 1.04 | 1.022 | 0.76 |
| D, not waiting for 20% instead of 10% of the requests | 1.31 | 1.06 | 1.037 | 0.78 |
| B, a risk bound of 10%, 32 and 40 reports, a quorum (**E**) | 1.36 | 1.05 | 1.027 | 0.70 |
| **Shipped:** E with 1,000 reports per age, and the risk bounded by earlier gains | 1.36 | 1.06 | 1.039 | 0.52 |

- **Overlapping trials were a wrong guess.** An acceptance changes the served weights, which cancels every other open trial: 13% of all trials in the first version. Commit 765befb has that design.
- **The lag is statistical, not procedural.** With 8 rows per device, a trial of 50 reports has a standard error of 2 to 10% of the loss, and it takes 4 to 7 minutes of check-ins. No threshold moved the early lag below 1.29. More rows per device, or more check-ins, would.
- **Pooling is the one clear gain,** and it has a price. Without it, no acceptance left the served loss over 5% above its earlier minimum. With E, 8 of 1,130 acceptances were 6 to 49% worse than the version that they replaced. The four worst were on one task whose loss is dominated by rare rows: the sampled devices had 44 to 79% of the fleet's mean loss, and reported gains of 15 to 40%. All eight stayed below 52% of the starting loss.
- With the default policy, end to end on 16 cases of 7 hours, 1,000 instead of 3,000 reports per age asked 23% fewer devices, for the same times to target (within 1%) and a final loss 0.3% higher. It is the shipped value. In the same runs, validation that takes no device time would reach the targets of 75 minutes to 3 hours 4 to 8% sooner.
- The fixed risk bound of 10% was too loose at a pretrained start. A PyTorch autoencoder rose by 2.5% on an acceptance at z = 0.83, and so did a converged perceptron. The bound is now 1% plus half of the gains accepted so far. It does not help against rare rows, where the sample itself is wrong: in the replays, the worst rise above an earlier minimum was 74%, and no served loss exceeded its start.
- Looser thresholds gained nothing measurable, and z = 1 let a cold start rise by 7%.
- The groups' veto costs about 3% early and 1% of the final loss on these cases. On a real node it also withheld a model that was five times better overall, because the pretrained one was nearly optimal for one cohort. That is the rule as specified, so it became an operator's setting and a documented case.

## Small fleets

- **Errors add up.** With five devices and a loss that rises slowly, "z above 2, or all five improve" passes by chance in one of 15 trials. After 200 trials the served loss was 7.5% above its start. Fewer than eight reports now need the strict sequential test, a gain of 10% on every device, or support from earlier trials. The same test then stays under 2%.
- **One device decided for five.** In the replays, every large rise (9 to 67%) came from a trial with one or two reports, on a day when the other devices were offline. A decision now needs three reports, unless fewer devices are known. The worst rise fell from 44% to 9%. That last case had only one device online from the start, which the gate cannot tell from a fleet of one.
- **The missing device held all the loss.** One of five devices had a loss of 0.5 and the others 0.001. Its report was lost, the others improved, and the served loss rose by 41%. A trial with few reports now decides nothing if its served loss is under half of that in earlier trials.
- **A trial cannot wait for a fleet whose size is unknown.** It ends once as many check-ins were repeats as were first ones, which is the Good-Turing sign that few devices remain unseen. Each device counts for at most three repeats; otherwise one that polls every second would end the trial alone.
- Measured on the whole population's held-out data, five devices with skewed labels "raised" a loss 8 times. The model really was better for those five. The benchmark therefore scores them on unseen rows of their own.

## Defects found on the way

- With a trial every few seconds, the 32 retained trials covered less time than a slow report takes, so exactly those reports would have been dropped. A new trial now waits for the oldest one's outstanding reports.
- A forced trial every six hours cost up to 512 reports on a plateau, 36 an hour. Forced trials now take 40.
- The week of silence included downtime, so a restart after a week, or with a clock far ahead, served an unvalidated version. The fault suite found it. At most a twentieth of the timeout now passes between two versions.
- The evaluation hook took its best loss from the served version. Two versions that awaited the gate were each compared with the same old one, so the bound drifted upward. The fault suite found it. The hook now compares with the latest candidate.

## End to end

[The manual](../docs/reference/performance.md#the-gate) has the figures for the default policy. They compare two runs, in which the policy also differs, since it uses a cautious rate without validation. Within one run, the served model reached the newest version's loss of one hour 15 to 20% later, and that of three hours 4 to 7% later.

| Goal | Result |
|---|---|
| Served loss at most 2% above a pretrained or converged start | Met on 12 pretrained starts, 13 with five devices, and 7 of 8 converged ones. The miss is 11%, with 40 devices on a convolutional task. Its start is the sample with the lowest held-out loss, and the gate sees only 320 fixed rows; I did not separate these two causes |
| Final loss within about 1% of the ungated one | The median is 1.4% from cold starts and 0.6% from pretrained ones. 8 of 30 cases are over 2%, and two convolutional ones 45% and 61%. In an earlier run, the gate's own lag on those two was 1 to 5%, so most of that is probably the other trajectory |
| A gain of 0.5% is served | Yes, in a test whose reports have ten times that noise |

With tuned FedBuff and Adam, and the rules E, the gate held all 33 cases within 1% of their start, where ungated runs peaked at up to 17.6 times it. The median time to 90% of the improvement was 1.09 times the ungated one from cold starts, and 0.87 from pretrained ones.

Not built: a finite-population correction. When all five of five devices report, the spread between them is not sampling error, yet the test treats it as such. One run therefore withheld a gain of 40% for two days. Separating it from the noise of a device's rows needs a variance in each report.
