# Status while a node is silent

## Problem

On separate machines, `fedpace status` took 8 s while one node was silent, which is when an operator needs it. There were four waits, of which the last two overlap:

| Wait | Was | Now |
|---|---|---|
| The probe for any listening node | 3 s for each silent address, in turn | All at once |
| The request, if its random node is the silent one | 4 s | It starts at the first node that answers `/ready`. One more is probed every 0.2 s |
| The query of every node | 3.5 s | 0.5 s for a node whose heartbeats fail at every voter that has answered |
| Each voter's probe of the other voters | 2 s | 0.5 s after a failed heartbeat |

## Options for the query

| Option | Verdict |
|---|---|
| A shorter timeout | [A distant node](bugs/distant-voter.md) needs 2.4 s |
| Skip a node that failed the last query | The first status, which matters most, would still wait |
| Skip a node after this node's own failed heartbeat | Only voters send them. One failed link would also show as a node that is down |
| **Each voter's answer lists the nodes that it does not reach** | Built. Any node can use it. The silent node is still asked, so it shows once it has returned |

## Result

Four nodes on three shared cores, one of them paused, one run per source. The command took 4.7 to 5.1 s six times and 9 s twice before, and 1.9 to 2.4 s eight times now. With all nodes running it took 1.2 to 1.4 s before and 1.4 to 1.8 s now, mostly for Python's start. A paused node accepts connections, so the first wait did not occur here.

The old waits remain in the first 1.5 s of a silence. An overloaded node whose heartbeats fail everywhere now shows as down unless it answers in 0.5 s.
