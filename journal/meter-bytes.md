# A meter's bytes per month

## Problem

The last figure, 18 MB against a goal of 10, was extrapolated from 36 hours of release 0.2.0. A cap of 2 MB was refused, and the lowest valid one, 2.9 MB, gave a model every 15 days.

## The budget

`python -m benchmarks.scheduling.month` simulates January for `woodmere`, with its 49,664 parameters, plain ReLUs and its cap of 50 MB. A smaller fleet gets the job rate, admission window and validation budget in proportion. The least size of a trial does not scale, so its meters validate more. Means in MB, with overhead; one run each; no job was a probe.

| Run | Check-ins | Inference | Job downloads | Uploads | Validation | Total | Busiest meter | Final loss |
|---|---|---|---|---|---|---|---|---|
| Defaults, 6,000 meters | 0.27 | 2.01 | 1.33 | 0.77 | 0.68 | 5.05 | 9.6 | 0.001847 |
| Seed 1 | 0.31 | 2.20 | 1.54 | 0.98 | 0.67 | 5.70 | 11.4 | 0.001810 |
| A drift of two hours each week | 0.27 | 3.88 | 1.21 | 0.77 | 0.74 | 6.86 | 11.8 | 0.002816 |
| Defaults, 18,000 meters | 0.26 | 2.52 | 1.38 | 0.76 | 0.38 | 5.30 | 10.4 | 0.001768 |
| 120,000 meters, **14 days** | 0.14 | 1.93 | 0.63 | 0.39 | 0.25 | 3.33 | 8.3 | 0.001776 |
| `inference_encoding=float16`, 6,000 | 0.27 | 0.79 | 1.36 | 0.79 | 0.34 | 3.55 | 7.2 | 0.001819 |
| That under 2 MB | 0.11 | 0.52 | 0.26 | 0.23 | 0.20 | 1.32 | 1.86 | 0.001957 |
| Seed 1 | 0.11 | 0.52 | 0.27 | 0.23 | 0.21 | 1.33 | 1.88 | 0.001905 |
| 18,000 meters | 0.11 | 0.31 | 0.29 | 0.23 | 0.13 | 1.08 | 1.86 | 0.001835 |

From day 4 the full fleet used 0.19 MB a day, which extrapolates to 6.6 MB. The mean thus met the goal before any change here, and the defaults are unchanged. The busiest meters exceed it; only a cap bounds them.

Under 2 MB the final loss was 6.0, 5.2 and 3.8% above the uncapped one. 90% of the meters had, at each day's end, a model that was still served at most 6 days earlier, and 99% at most 8. But a new model needs the gate's acceptance: at 18,000 meters it accepted none from day 6 to day 29, against at most 8 days without the cap. [The cause](gate-stalls.md#weeks-without-an-acceptance) is not the cap.

## Compact inference weights

| Option | Result |
|---|---|
| An inexact compact form beside the float32 weights | [Failed earlier](bugs/compact-transfer-rounds-frozen-values.md): the export is another model |
| Round the policy's average in place | Its steps are below the spacing of float16. Not built |
| Round the published weights, and keep the unrounded average in the policy state | Built. Training is bit-identical without a gate. It halves each download for inference and validation; the rest of the 1.5 MB above is a run with fewer acceptances |

It is off by default. With a sensitive frozen value (`tests/aggregation/test_served_rounding.py`), validation and reported losses rejected every rounded candidate, so the served model never improved. Probes without losses served 3.96 times the initial loss, so such a fleet now keeps float32.

## A low cap

Five or six inference downloads come before the jobs' 60%. That leaves two or three jobs a month, which every device would do on the same days, so each has its own phase. These runs had 6,000 meters and 2 MB:

| Attempt | Result |
|---|---|
| float32, a phase within the job's own bytes | A job was due before a validation, which the device then could not afford. Almost no jobs from day 11 to 18, no acceptance from day 3 to 23, and a loss of 0.00281 |
| float32, equal slots for both | 0.00251, and the busiest meter used **2.17 MB**: one check-in can ask for a validation and a job |
| A minimum cap that holds both | Chosen: 2.4 MB in float32, and 1.5 MB in float16 |

## Real packets

`tests/simulation/test_wire_bytes.py` captures the Python client's IP packets in a network namespace: MTU 1,500, TLS 1.3, a full handshake per request, no loss. Both directions, three runs:

| Request | Measured | Simulated |
|---|---|---|
| Check-in | 4,027 to 4,133 | 4,200 |
| Download of 198,656 bytes | 210,351 to 216,125 | 215,272 |
| Upload of 99,328 bytes | 107,007 to 108,626 | 109,736 |

## Not built

- Fewer or smaller idle check-ins. Admission already leaves about two a day, 5% of the bytes.
- Omitting frozen tensors from uploads. This model has none.
- More compact job downloads. After day 12, under a tenth were compact at 6,000 meters; all of them would save about 0.5 MB.
- A reported inference download counts in the jobs' share too. Crediting it would give a capped meter more jobs, but uses the slack that covers abandoned ones.
