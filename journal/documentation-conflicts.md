# Conflicts between the documents of release 0.2.0

An independent reader (a model) listed 29 places at which two documents disagreed, or at which a limit was weaker than a promise. For each, we checked what the system does. Where that broke the stronger promise, it counted as a bug.

| Subject | What the system does | Resolution |
|---|---|---|
| Durability | One disk, or the only archive, cannot survive its own loss | Limit kept. The avoidable losses were bugs, and are fixed |
| Unreachable payloads | A publisher that alone was cut off rejected readable updates | Fixed. If no node can read a payload for an hour, it is still rejected with a record, as the promise allows |
| Applied without effect | Small updates underflowed beside a huge one | Fixed. A logged weight of 0 remains, and the receipt shows it |
| Reproducibility | Pruning and erasure shorten it | The README now says so |
| Increasing versions on an old copy | Detection missed cases with evidence | Fixed where evidence exists. The rest is a known issue |
| Older versions and reboots | The server needs no device state. Clients discard delayed responses | Both statements hold; reworded |
| Late uploads | Three-hour jobs were always refused | Fixed; see the policy's limits for longer ones |
| Better models all day | Silent validators froze the served model for a week | Fixed for devices that never report. Two stopped voters still need all three back, as promised |
| Within 2% of FedBuff | The 1.19× is against a tuned baseline, and the promise names a plain one | No conflict |
| Status says so | `flat` and `unknown` raise no problem, because a converged model looks the same | Limit kept. A rising loss and a held model now raise one |
| Not materially worse | It was broken | Partly fixed; a known issue |
| Slow groups | Gateways' groups were ignored | Fixed for those; see the policy's limits |
| Deadline and memory | Steps of millions of parameters exceed 8 s. Memory grew with partitions | Limit kept for the first; the second is fixed |
| Only accepted versions | After a silence, mode `auto` served withheld versions | Fixed. The guarantee now names the gate's end |
| No worse version | The gate tolerates 2%, and the hook 5% | The tutorial and the guarantee name the tolerance. The accumulated regression was a bug, and is fixed |
| Unreachable archive | Erasure does not wait, since it has its own deadline | The guarantee names that exception |
| Erasure time | Hours later, with exceptions | Three exceptions were bugs, and are fixed. The guarantee links to the rest |
| Pruning during an export | It failed | Fixed |
| Export with missing payloads | It needs `--allow-missing` | Corrected |
| Refusals with a body | nginx sent 412 and 416 without JSON. An overloaded node closes a TLS connection before any request | The first is fixed. The second is no response, so the device retries |
| Response times | The figures are for different loads | nginx's comment is corrected, and each figure names its load |
| `unknown_base` | The device checks in | Corrected |
| Request limits | Both apply | Both documents state them |
| TLS curves | Python offers P-256 through `create_ssl_context`; C firmware configures its own library | Corrected |
| Monitor token | It reads reports on any device | Corrected |
| Data cap | It does not count older firmware's inference downloads, which it cannot see | Corrected |
| End of the downgrade period | When the last node serves | Corrected |
| etcd versions | From 3.4.16 and 3.5.6 | Corrected |
| Figures | One seed against two; 3,159 to 3,211 MiB is 3.1 GiB | Each names its seeds; corrected |
