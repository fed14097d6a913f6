# Continuing from the served weights

## Problem

A policy with averaging has training weights and better inference weights. A rollback, a change of any
option, a lost state or an import reset the policy, whose new average began at the training weights. In
the reproduction the served loss rose from 0.061 to 0.103 (+69%) with the next version. A separate study
found that the reset itself doubled to quadrupled the time to a target loss.

## Decision

| Event | Weights | State |
|---|---|---|
| Rollback, `import --next-version` | The new version has the inference weights in both roles | A `ResumablePolicy` gets `resume_state`; any other starts again |
| An option changes | A `ResumablePolicy` continues; any other starts from the inference weights | Likewise |
| Another policy, a lost state, a failed step | The inference weights | New |

The rule is in the step (`aggregation/continuation.py`), so it holds for users' policies and for replay.
Format 1 keeps the old rule, since its history must replay.

## Options that were rejected

- **Seeding the average inside each policy.** It misses users' policies, and running statistics.
- **Restoring the old version's policy state.** Only the current state is kept, about a second after each
  version. Keeping all would add several times the model's size to every version.
- **Reading the rollback from the parent version alone.** A version that applies nothing can come between
  the rollback and the first real step. The flag is therefore stored with the policy's state.
- **Restarting a changed policy from the weights that the gate or hook serves.** Those can be thousands of
  versions older than the updates in flight, and the record would have to name them. The step uses the
  current version's inference weights, and the gate still decides what is served. An operator who wants
  the older weights rolls back.

An import is different: it publishes without any gate. Release 0.1.0 would have served a version that the
hook had withheld, so the import now republishes the served weights.
