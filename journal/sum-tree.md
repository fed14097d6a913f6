# Steps in a large cluster

## The problem

Each holder returns 2.4 MB of totals for a model of 50,000 values. With 24 nodes, the publisher would receive 55 MB per version, on a link that uploads already fill.

Eight or more holders now form about √N groups. One holder of each group adds the others' totals. This first attempt has no retry: whatever it leaves goes to the existing scheduler, so the rule that each segment is added once has one difficult implementation, not two. The tree's own gain was not measured; it was in place before the first run on separate machines.

## Measurements

VMs of 8 cores, TLS, int16 uploads, with the publisher killed. A few VMs in each run lost 30 to 50% of their CPU time. The 24-node figures are at saturation. The 8-node figures are from three clusters that were each offered 5,500 cycles/s.

| Change | 24 nodes, cycles/s | 8 nodes, cycles/s |
|---|---|---|
| Workers and the tree | 11,400 | 4,006; 4,375; 4,126 |
| Backpressure allows for the last step's duration | 12,400 | 2,763; 2,528; 4,352 |
| Sum processes read six segments ahead | 17,000, over only 11 s | |
| Holders that take twice as long as their group's median are left out | 14,800; 14,800; 12,300 | 5,488; 1,852; 5,441 |

The VMs' noise is as large as most of these differences. Only the total is certain.

## What the runs showed

- The cluster carries 18,000 to 21,000 cycles/s between episodes of backpressure, with a third of the CPU idle. Steps take 3 to 5 s, which makes versions late, and the commit limit then cuts the rate for a few seconds.
- **The first guess, that the limit was only too eager, was wrong.** Relaxing it gained nothing by itself, and made steps larger.
- With read-ahead, a sum process needs at most 0.5 s, or 1.1 s on a VM with half its CPU stolen, and waits for the disk for under 0.05 s. The rest of a step is transfer: the 3.2 MB policy state takes 0.1 s to store on an idle network, and up to 2.8 s on a saturated one. A step's few connections get the same share of a link as each upload.
- With int8 uploads, the same 24 nodes carry 22,900 cycles/s.

The next gain is to give a step's transfers priority, or several connections each, and to send less state per version.

## Release 0.4.0: few holders, directly

On 23 machines with up to half of their CPU time stolen, a step's sums took 4 to 8 s, although a holder's own sum took 0.2 to 0.4 s. **The tree was part of the cause.** Totals reached the publisher in a median of 0.2 s, also 15 at once. They needed 2.4 to 4.2 s to reach a group's slow first holder, whose whole group was then summed again. A step waited for the slowest of 23 links, twice.

| Rule | Why |
|---|---|
| The tree starts at 25 holders instead of 8 | Up to there the publisher receives at most 60 MB |
| From 8 holders on, a step leaves out every holder whose segments the others can sum about as soon, slowest first (`holder_selection.py`) | Each segment has three. About 12 of 23 remain, and more as the shares grow |
| Once half of such a step's calls have ended, the others get as long again | The earlier hedge came after about 4 s |

`python -m experiments.sum_stragglers` runs the real scheduler against a model of those machines, for 320 steps per cell. It has no shared link, so it favours asking every holder.

| Sums, s: mean and p90 | 7,000 updates/s | 20,000 |
|---|---|---|
| The tree | 2.67, 4.26 | 5.59, 9.10 |
| Every holder directly | 1.92, 3.15 | 3.21, 4.78 |
| And early hedges | 1.56, 2.29 | **2.25, 3.41** |
| And the selection | **1.32, 2.11** | 2.42, 3.67 |

Other values of the four constants changed these means by at most 11%. **Separate machines have not confirmed the gain.** The next two clusters' sums took 3.2 and 3.75 s against 4.3, but their links had half the rate and were full. The publisher's own link, which also carries its share of devices and its seals, then needed 0.85 to 2.5 s per holder.

Rejected:

- **A later limit on commits.** Without the limit, one such cluster carried 9,130 cycles/s instead of 6,970, with steps of 8.5 s instead of 4.0. An update can wait for two steps, so that would miss the deadline of 15 s beyond the interval.
- **Narrower totals.** By my estimate a value has about 47 significant bits, so six bytes would save only a quarter.
- **Faster planning.** For 75,000 updates, building, assigning and encoding the tasks take 0.2 s of CPU time.

A step still needs fewer bytes, or priority on the publisher's link.
