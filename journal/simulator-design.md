# The simulator's design

## Problem

A policy measured in a simulator is only worth shipping if the node runs the same thing. The prototype had its own event loop, its own staleness bookkeeping and a C training kernel, so none of its results exercised product code. It also drew all randomness from one generator: a policy that made one device wait changed every later draw, and two policies never saw the same fleet.

## The real ledger under a virtual clock

Every upload is a `SegmentRecord` and every version a `PublicationRecord`, applied by the node's state machine. Admission, the trigger, the update budget, fixed-point sums and the policy are therefore the node's own. The ledger and the check-in query cost about 15 µs per update, a tenth of a small simulation.

A header needs the update's norm, which needs training; but training is fast only in batches, and should be skipped for uploads that will be refused. The options were:

| Option | Cost | Result |
|---|---|---|
| Train at check-in, where devices share a base version | 50,000 updates of 200 KB in flight (10 GB), and a synchronous baseline trains the 80% that it refuses | Not built |
| Train ahead the jobs that arrive next | Needs a prediction of which will be admissible. A 5-second job starts after the batch was formed, which forces a blocking round trip about every 5 fleet seconds | Not built for admission. Workers do train ahead, as a hint; see simulator-speed.md |
| Queue uploads outside the ledger until a version is due | Repeats the trigger and the device history in the simulator | Not built |
| Admit from the header with a placeholder norm, and fill it in when the version selects the update | An update with an invalid norm is rejected one step later than in a node | Chosen |

The deviation shows only in runs that diverge.

## Devices

A device draws six numbers for each check-in slot, whether or not it uses the slot. Its slots, offline days, durations and minibatch seeds are then identical under all policies, and in the process fleet.

Scenarios name the groups `majority` and `minority` instead of classes, so one scenario file serves four tasks.

A literal outage holds only the jobs that are running when it starts, and a device that trains for 5 s in every 20 minutes is almost never among them. The model also holds the job from a device's last slot. With that, an outage of 19% of Woodmere gave a burst of 14,340 updates, and the shipped scenario uses 20%.

## Baselines that a node cannot run

CA2FL needs each device's previous update: 88 MB for 2,000 small models, which a policy's immutable state would copy and check for every version. The update rule needs only the cache's total and `update - cached`, so a task wrapper holds the cache and uploads that difference. Its mean is over the devices seen so far; over all devices, the 30% that are offline would dilute it with zeros.

The authors' code for FedStaleWeight uses weights proportional to mean staleness, which gives a buffer of fresh updates no weight at all. Ours are proportional to `1 + buffer_size * mean staleness`.

## Tasks

The alarm threshold for recall is per class. With one threshold, a class that the model fits badly exceeds it all the time, and would get the best recall.

On 537 Swiss households (ResidentialEnergyConsumption, by Hopf, Weigert, Weinig and Staake), recall of the injected anomalies stayed at the false-alarm rate, which is chance: a household's ordinary variation is larger than the anomalies. That task ranks policies by loss only.

## Readings files

The header row decides the delimiter, since data rows with decimal commas contain both candidates. A run of 146 variants of three files found three silent misreads, all fixed: reordered reading columns, a spreadsheet's total row taken for a meter, and a no-break space that split one meter in two. An empty scenario file ran the defaults, and is now an error. Dates other than ISO 8601 need `time_format`, because 01/02 is ambiguous.

## How `compare` tunes the baselines

1. Each baseline family is tuned on the scenario's seed, separately for an early and a final target. In a 14-hour scenario these are the best published baseline's losses from hour 4 and from hour 12.
2. The tuned baselines and the scenario's own policy, untuned, run on the next `--seeds` (5) seeds.
3. A target is reached when the inference weights' loss stays at or below it for two hours (a seventh of a shorter scenario). Speed-up is the fastest published baseline's time divided by the policy's. After a drift, time counts from the drift. The table has medians over the seeds; for an even count, the worse middle time and speed-up.

*Held loss* is the highest loss in those two hours. *Worst class* is the worst class's loss at their start, so it can be lower.

The command prints a table, or JSON with `--json`, and writes a self-contained HTML report that begins with the result, any warning and the command. `--baselines a,b` selects families, and `--processes` limits the cores. A comparison runs hundreds of simulations: 18 CPU-minutes for a 300-device, six-hour scenario. For a first look, add `--baselines fedbuff_adam --trials 10 --seeds 2`.

The search moves along one parameter at a time for as long as the loss falls, so rates, buffer sizes and deadlines have no grid edge. `--trials` (60) limits the search for each family and target; the weaker families get 15 to 50% of it. The early target's search also reuses the final one's trials. The command warns if the limit stopped a search, because an undertuned baseline flatters the speed-up. Trials are cached in `--cache` (`fedpace-cache`), keyed by scenario, release and a probe of the task.

None has the validation gate. All get the same averaging of inference weights, and all but FedAsync a tuned rate decay and momentum.

| Family | Policy | Also tuned |
|---|---|---|
| `fedbuff_adam` | `fedbuff`, or `limited_fedbuff`\* (Papaya's limit on running jobs) | Rate, buffer, discount exponent, staleness bound, second moment, concurrency |
| `fedbuff_sgd` | `fedbuff` | Rate, buffer, discount exponent, staleness bound |
| `synchronous_adam` | `synchronous`\*: FedAdam in rounds that refuse late updates | Rate, round size, deadline, second moment, over-selection |
| `fedstaleweight` | `fedstaleweight`\* with Adam: weight grows with a device's mean staleness | Rate, buffer |
| `ca2fl` | `ca2fl`\*: corrects by each device's cached update; one model vector per device | Rate, buffer |
| `fedasync` | `fedasync` | Rate, discount exponent |
| `fedbuff_orthogonal` | `fedbuff` with the server optimizer of release 0.1.0's default policy. It is not published and sets no target | As `fedbuff_sgd` |

\* Only in the simulator.
