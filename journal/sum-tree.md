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
