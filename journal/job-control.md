# Job control, a minimum of devices, and signed models

## Problem

A wrong local rate needed a firmware release, a faulty firmware could only be revoked, and a device that could not train looked like one that was offline. Three consecutive versions had held one household's update each, and a meter had to trust its gateway for the model.

## Configuration

Numbers only, in a nested object that only an announcing device gets. A string of pairs would have kept the JSON flat, but the C client's token buffer has 66 bytes, and firmware would have needed a second parser. The firmware declares its names with defaults, so the client stores 8 floats and no names.

## Exclusion

Telling a device to wait leaves the jobs of the last six hours. For those:

| Option | Verdict |
|---|---|
| Apply them | The operator excludes a firmware because its updates are harmful |
| Refuse as `forbidden` | Released clients stop, and wait for an operator |
| Refuse as `paused` | The device keeps retrying, and meanwhile fetches no served model |
| **Acknowledge, then reject** | Chosen. It also covers pending updates |

Released Python clients cannot decode a new reason, so the receipt reuses `forbidden`. Labels can change during a step. Voiding the step would stop publication during a large import, so replay takes these outcomes from the record.

The first guess was that logged check-ins would keep the census from seeing an outage. In a simulated fleet of 100 with 30 excluded, they did at 10 jobs/s. At 0.2 jobs/s the served model was held in 23 of 37 samples, against 24 for a real outage. Removing the devices from the panel gives 0. They are then outside the gate's population, so they do not validate either.

## Failures

A header of the next check-in needs no further request, and a node logs sums, so a fleet that fails at once costs one record per node and interval. The codes are a fixed list, which bounds the state at 8 counters per label.

## A minimum of distinct devices

The minimum and the deadline for an acknowledged update conflict in a quiet fleet. Publishing anyway breaks the first, and waiting breaks the second. Updates therefore wait up to `maximum_interval_seconds`, and are then rejected one by one, so younger ones can still find company. A probe's update has no weight, and would have let one real update pass among probes, so it neither counts nor waits.

The minimum counts updates before the policy weights them. The virtual clock resolves every pending update in each version, and refuses the setting.

## Signatures

ECDSA on P-256, because a meter's TLS library has it, and mbedTLS has no Ed25519. The two halves are separate fields of a digest's form, for the same token buffer. The signed bytes include the compact form's digest and encoding; the float32 digest alone would not cover what the device downloads.

An offline key would also protect against a compromised node, but the gate could then serve nothing by itself.

On Cortex-M4, configuration and failures added about 580 bytes of flash, and signatures 340, without the firmware's own verification.
