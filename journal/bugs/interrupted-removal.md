# An interrupted removal disabled repair

Found by an independent tester (a model), core.

## Symptom

After Ctrl-C during `node remove`, the node kept serving, and status listed no problem. When a voter was lost later, neither its copies nor its vote moved to that node, and `node wait` never returned.

## Cause

The command logs the node as leaving, and only the node's restart ended that.

## Fix

The absence is a lease. The command repeats its record every 3 s, and the publisher ends an absence that it has not seen repeated for 15 s. That covers SIGKILL and a lost operator's machine. On Ctrl-C, the command ends it at once. If the absence ended while the command ran, the command verifies the copies again.

A repeated record is invalid and changes no state, so no format changes. The command of release 0.4.0 repeats nothing, and would have started over every 15 s. So a record that was never repeated lasts for up to an hour, while copies are moving and every other node can store them. At first that extension applied to every removal and had no bound. An independent tester (a model) showed that one full disk then kept the node leaving for ever.

Ending the absence only in the command was rejected, since a killed process cannot. Completing the removal without the command was rejected, since Ctrl-C may mean that the node was the wrong one.

## Cost

One small record every 3 s during a removal. After Ctrl-C, a repeated command copies again what the others have deleted.

## Test

`tests/deployment/test_departure.py`.
