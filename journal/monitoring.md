# Monitoring: one history on every node, and alarms that mean something

## Problem

An operator's trial of 0.1.0 could not tell whether the model improved. Without a hook, `status` had no loss. The dashboard's history was in each node's memory, so a restart after a seal erased it, and two nodes disagreed. A rollback looked like a failing model, one loss of 1e30 flattened the chart, a frozen node showed "0 s old", and `lineage` hid 6 of 6 faulty updates because it ranked by weight.

## Where the history lives

| Option | Verdict |
|---|---|
| Replay sealed records at each start | The start would grow with the history, and need the archive |
| A file on each node | A replaced disk loses it, and nodes still differ |
| Leave it to Prometheus | The demo and a small pilot have none |
| **A bounded timeline in the ledger state** | Chosen. Snapshots carry it, and `verify` checks it. The price: its rules are part of format 2, and it may use only sorting and IEEE 754 arithmetic |

Only the last was built. Every observation is appended as a period, and above 256 the neighbours with the shortest span relative to their distance are merged. The distance is to the present or to the start, whichever is nearer: by age alone, the first steep fall, which is the baseline of every trend, would merge into one period. No period spans a rollback while another merge is possible.

| Updates per version | CPU time per version | Encoded size |
|---|---|---|
| 1, for 2,000 versions | 0.26 ms | 48 KB |
| 100, for 600 versions | 0.35 ms | 31 KB |
| 15,000, for 4 versions | 3.5 ms | 1 KB |

These are from one run on a busy machine. Assessing the trend takes 5 to 12 ms per request. A simulation publishes thousands of versions and nobody watches it, so its state has no timeline.

- **Times of events.** Settings, pause and claim records had no time, and the state's time is that of the last upload, which is hours old in an idle fleet. The committing node now stamps them. The stamp does not advance ledger time, so the gate's timing is unchanged.
- **Refusals** never reach the ledger. Each node logs its cumulative counts every 10 s if they changed. Cumulative counts make a repeated or overtaken append harmless; increments would not.
- **Names.** The state knows devices by hash. Names are at hand on arrival, but weights only at publication. So a suspect holds the address of its record, and monitoring reads the name on demand. The upload path does no extra work.

## Absurd losses

A median per version fails at one update per version, and medians do not merge. Instead, a loss is compared with the median of the last 32, discarded above 100 times that, cut at 10 times, and summed. A real jump is followed once half of the window has it.

## What is a stall?

A model that does not learn and a pretrained model at its optimum have the same flat loss.

| Signal | Verdict |
|---|---|
| No gain in the latest window | Fires for every converged model |
| No gain since the start | Fires for every good pretrained model |
| The mean cosine between a version's updates | Needs a new logged value, has none at one update per version, and server noise alone makes it about one over the buffer size. Not built |
| **No gain since the start, and a cosine above 0.9 between two successive displacements of the weights** | Chosen. Hundreds of versions average the noise out, and it reads three models only while the loss is flat |

Training losses are compared within each delay bucket, because slow devices report last and may have other data. Weighting the buckets by the smaller of the two counts was wrong: the first version after an idle time lands in a slow bucket, and a test then showed a rise from 0.10 to 0.25 that did not exist. They are now weighted by the earlier counts.

`python -m experiments.monitoring_alarms` assesses the development cases of the policy benchmark every five minutes of 14 hours, with one seed. The rules were adjusted on these same runs, so the figures are not held out. Most healthy runs precede the change to three standard errors below.

| Fleet | Runs | With `training_stalled` |
|---|---|---|
| Default policy, training losses only | 22 | 0 |
| Default policy, validation | 10 | 0 |
| Restarted from its own final weights, loss within 1% | 4 | 0; all are `flat` |
| The same, where the loss really rose 4.7 times (`mlp-2`) | 1 | 1, in 146 of 169 samples |
| Restarted, with validation | 4 | 0 |
| FedBuff at a rate of 0.0001, training losses only | 10 | 9; seven in at least 135 samples, the others in 38 and 13 |
| The same with validation | 10 | 9; eight in at least 111 samples, one in 13 |

The miss is a pretrained factorization model (`embedding-4`), whose sparse updates keep the cosine below 0.9. It shows as `flat`. At two standard errors, noise made one stalled run `converged`; the limit is now three. One healthy run (`normalized-1`) stays `flat` although its held-out loss falls by 23%. A model that gains over 2% and then stops far from its optimum shows as `converged`.

## What is an abnormal update?

The first rule was `lineage`'s, 10 times the median norm, plus large updates to which the policy gave no weight. The second part is needed: on a real node, 6 of 60 devices that uploaded weights had only 5.5 times the median norm. All six were named, and no other.

The first part raised false alarms for healthy convolutional classifiers. Once a classifier fits most devices their norms collapse, and the rest are up to 300,000 times the median.

| Rule | Samples with a false alarm, of 169: `convolutional-1`, `-3`, `-4` |
|---|---|
| 10 times the median | 45, 65, not run |
| Also 3 times the highest median so far | 0, 0, 152 |
| Also looser where the median exceeds 3 times the lower quartile | not run, 0, 0 |

`convolutional-4` is pretrained, so its median has collapsed from the start; there it is 6 times the lower quartile. Excusing a large update by a high training loss was rejected, because a broken sensor has both.

## The page

A `<meta>` refresh cannot show that a node has frozen, and it clears a half-typed lookup. The page now has one inline script, allowed by its hash, that fetches the same page and replaces the changed parts. The server still renders everything. At 390 px, scrolling tables hid the key columns, so rows become labelled blocks. The comparison report's 2 by 2 figure became four that can stack.
