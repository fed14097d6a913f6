# Behind a load balancer, failed jobs exceeded the data cap

**Found by** an independent tester (a model), operator's tools.

**How it showed.** Three nodes behind `deploy/nginx.conf`, 50,000 parameters, and one device whose training gave a NaN for a simulated month:

| Cap | Before | After |
|---|---|---|
| 2.5 MB | 2.65 MB, 6 jobs | 1.44 MB, 3 jobs |
| 5 MB | 5.07 MB, 12 jobs | 2.65 MB, 6 jobs |
| 10 MB | 8.71 MB, 21 jobs | 4.67 MB, 11 jobs |

These are TLS bytes, of one run each. The served model did not change, so a real device would add up to a fifth of the cap.

**Cause.** Only one node knew of [a failed job](uncounted-traffic-exceeds-data-cap.md), and a wait lasts at most a day, so each node granted the whole allowance. The job was also priced with a compact upload, but the clients send a non-finite update as float32.

**Options.**

| Option | Verdict |
|---|---|
| Multiply the delay by the number of nodes | Each node would still grant two jobs first, which is the whole excess at 2.5 MB. A device that keeps to one of 24 nodes would wait a month |
| Send the whole delay in one answer | The device would not hear of a rollback for up to 20 days |
| A record per failure | It needs a field in each device's row, and a new format |
| **The nodes tell each other** | Built |

**Fix.** A node sends each change of a device's failure history to the others, at once and in batches. The later history wins, with the higher count of the month. A failed job is priced with a float32 upload.

**Gaps of that fix.** Two more independent testers (models) restarted a node. It granted a job a day, 4.3 MB under a cap of 2.5, because the node that got each report took it for a repetition and sent nothing. And it counted from 0 again, which gave 8 further jobs at 100 MB. A node now also sends its history after a repeated report, and after it has received a lower count. Their scripts now give 1.0 MB, and two further jobs.

**Cost.** Under a cap, up to two small calls to each other node per failed job. At 10 MB, repeated failures delay the next job by 2 to 3 days instead of 1.5, also if they were stale updates. A node that was down, slow or cut off grants jobs until it hears of the next failure, and one of 0.4.0 never does. A restart of all nodes loses every count.

**Tests.** The second to fifth of `tests/server/test_failed_jobs.py`.
