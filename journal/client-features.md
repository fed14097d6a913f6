# Validation, deadlines and compact transfers in the clients

## Problem

The coordinator now asks three new things of a device. With the calls of release 0.1.0, each user would have written the same logic for them: score two models on the same rows, stop at a deadline but not below a minimum, subtract the decoded base and not the original, fall back when an encoding overflows. Each is easy to get wrong without an error. And programs written for 0.1.0 had to keep working.

## Who announces a feature

| Option | Result |
|---|---|
| The client announces `compact` by default | Rejected, although old programs would have saved bytes for free. `Model.weights` would no longer hash to `Model.digest`. An upload repeated after a restart could get another recommendation, and so another digest and `conflict`. And a device would predict with rounded weights that nobody asked for |
| An option of the client | Rejected: a client without a validation function could announce `validation`, be asked, and never answer. The gate waits for such reports |
| An argument of `check_in`, which `run_device` derives from the functions that it was given | Chosen. Old programs send what they sent before, and the documented path has every feature on |

The cost: an old program gets compact transfers only after a one-line change.

## One loop for both clients

`run_device` is one coroutine. The blocking client already runs coroutines on a loop thread, so the question was where the user's functions run.

| Option | Result |
|---|---|
| A second, blocking loop | Rejected: every rule twice |
| An executor thread | Used for `run_device_async`. For the blocking client, Ctrl-C could not interrupt an hour of training, and thread-local state such as PyTorch's gradient mode would differ from the caller's |
| The waiting thread serves the calls from a queue | Chosen for `run_device`: 20 lines |

`train` returns named tensors, not a flat vector. A safetensors file orders tensors by name and `state_dict()` by definition, and flattening in the wrong order gives an update of the right length. Changes of constant tensors are set to zero, or BatchNorm's step counter would count toward the norm.

After a refusal the loop pauses, from one second doubling to an hour. Without that, a device whose training diverges is told to train again at once, and downloads a model in a tight loop on a metered link.

## C

The firmware could have received only the new conversion functions. But the encoding changes from version to version, and a mixed one differs by tensor, so every firmware would have needed its own offset arithmetic for seven layouts. `fedpace_read_weights` and `fedpace_write_update` do it from a table of tensor sizes, 16 values at a time. An integer tensor's scale precedes its values, so the writer asks a callback for each value twice instead of holding a tensor.

| Cortex-M4, bytes | 0.1.0 | Now |
|---|---|---|
| Flash | 6,252 | 9,305 |
| `fedpace_client` | 1,120 | 1,120 |
| Worst-case stack | 616 | 816 |

The stack grew because one message structure holds the six digests of a check-in. New fields are at the ends of the structures, and zero means the old behaviour, so the example firmware of 0.1.0 builds and runs unchanged; a test does that.

`fedpace_encode_int8` turns NaN into a finite byte, so a diverged update would have passed the coordinator's check. The writer sends such an update as float32, where it is refused.

## A client without the server

`pip install .` brings 52 packages and 310 MB.

| Option | Result |
|---|---|
| Move the server's dependencies into an extra | Rejected: `pip install .` would give a `fedpace` command that fails |
| Two source trees, of which the server depends on the client | Rejected: installing from a clone would need two steps, or a published package |
| A second project file that packages 21 files of the same tree | Chosen: 13 packages and 113 MB, most of it NumPy and pip. A test compares its list with what the client imports |

Both distributions own the same paths, so uninstalling one from an environment that has both breaks the other. The second cannot be built from a source archive of its own, only from the repository.

## Flower

The adapter does not import Flower, whose pinned dependencies would otherwise meet ours. It reports no training loss by default: Flower clients usually return the mean over the epoch or the loss after it, and the policy needs the one before. It does not announce `validation` if `evaluate` is Flower's placeholder, nor `deadline`, which `fit` cannot obey. Flower identifies arrays by position, so the adapter compares the shapes of `get_parameters` with the schema before it trains. That cannot detect an exchange of two tensors of equal shape.

## The process fleet

It uses the calls, not `run_device`, because its devices train in scaled time. A validation report is a separate task, since the device model delays it independently of the job. A simulated validator downloads both models every time, where the virtual clock credits it with the served one that it holds, and the fleet makes no daily inference downloads. Its byte counts are therefore not those of `fedpace simulate`.
