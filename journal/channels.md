# Channels that never lower a device's version

## Problem

Every accepted version went to the whole fleet. With a canary, two versions are served at once, and a device that leaves the canary would get the lower one. The guarantee also covers a device that has lost its state, so its own header cannot be the protection.

## Keeping versions monotonic

| Option | Verdict |
|---|---|
| Store each device's highest served version | A ledger write per check-in |
| Renumber both channels whenever a device might leave | A nightly import of labels would make the whole fleet download the same weights again |
| Refuse changes of labels during a release | A release lasts days |
| A list of selectors with versions, of which a device gets the highest | An abort would renumber only the canary. But the list grows with aborts, and the gate would have no single stable reference |
| **A release only gains devices, and ends with a stable version at least as high** | Chosen. A relabelled member's row gets the release's tag, which costs 2 bytes per device and expires with the release |

## An abort's number

[A pin](pin.md) had rejected a republication without a restart, because a version's inference weights are the next step's input. A rollback would reject the pending updates and discard the training since the stable version.

A field for "served, but not the step's input" would have reached the publisher, replay and the simulator. Instead an abort publishes two versions: one with the stable weights, and then an exact copy of the previous entry. No step changed. The costs are two versions of staleness, and a new number for the whole fleet, which firmware that ignores digests downloads.

Promotion changes what a step reads, so the state machine cannot do it when a report arrives. The publisher logs the record that an operator's command would. A pin is the same record, and only makes promotion manual.

## Evidence

The obvious source is the canary's own devices. But firmware compares a candidate with its `inference_version`, so a canary device would have to be offered the lower, stable version as its candidate. The devices that the *next* stage would add still have the stable version: an ordinary validation works, released firmware answers it, and harm to a region is found before the region has the model. The canary itself contributes its failures to run the model.

Each report counts as its change relative to the mean of its two losses, which lies in [-2, 2]. One absurd report then only doubles the sample. The rates of false promotions and aborts were not measured.

Two faults appeared in review. Status showed that symmetric change, as in -177%. And a release in a young fleet judged a large stage by a few reports, because unlabelled devices are known only by their updates.

A [first use](release-review.md#first-use-of-040) found that the canary could lack the time to fail: by default a device downloads served weights once a day, and a stage lasts six hours. A canary device now waits only for its data cap, which costs it one download per release; the simulator's traffic does not count that yet. Promotion still needs no proof that any device has installed the release.

## What it costs

`fedpace simulate independent` with 600 devices, the forecaster and the default policy; one seed. The plan was 5% and 50%, with stages of 30 minutes. The table has the stable channel's loss.

| Hour | 1 | 2 | 3 | 4 | 5 | 6 | Applied updates |
|---|---|---|---|---|---|---|---|
| No plan | 0.045 | 0.037 | 0.035 | 0.034 | 0.033 | 0.032 | 9,013 |
| Two stages | 0.728 | 0.619 | 0.041 | 0.036 | 0.035 | 0.035 | 9,110 |

Training is unaffected, and stable lags by one to two releases. The first release took version 1, so set the plan once the steep part of training is over.

CPU time of the ledger process per batched check-in, without the network; the best of 25 rounds, in three alternating runs on a busy machine. The later rows have one run.

| Check-in | Before, µs | After, µs |
|---|---|---|
| No optional header | 5.9, 6.1, 6.5 | 6.4, 6.6, 6.5 |
| The shipped clients' headers | 11.1, 7.7, 7.9 | 6.6, 10.1, 6.5 |
| With 120,000 labelled devices | | 6.7 |
| During a release | | 9.7 |
| And with an exclusion | | 10.2 |

The features' checks add about 0.4 µs. A batch now parses the highest version only after a rollback, which saves 1.2 µs for the shipped clients.

## Fault runs

The scenario `channels` ran twice, on three cores that other clusters also used. Guarantee 12 failed both times: 1.4% of the check-ins timed out outside the faults, and then 4.2% with 20% steal time, against a limit of 1%. Every other check passed, the second time over 11 promotions, 3 aborts and 16,211 updates. No run on idle cores exists, so it is not known whether the machine was the only cause. The first run's operator achieved one abort, since it mostly tried to start a release during another; it now looks first.
