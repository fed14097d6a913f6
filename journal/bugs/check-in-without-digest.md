# A stress script once got a check-in reply without `digest`

The script restores an old copy of an embedded node. It failed once on busy cores, and did not record the status or the body.

**The reply was a refusal.** Every 200 is built by `build_check_in`, and `digest` has no default, also with `action: wait`. The script indexes the body without reading the status.

**The probable cause is the script's choice of ports.** It picks one of 25 ranges at `init`, and holds none of its ports until the node has started, which takes seconds on busy cores. If another script's node takes the port meanwhile, that node answers `/ready` with 200, and refuses the check-in's foreign token with 401. With two installations on one port, release 0.3.0 gave exactly the reported `KeyError: 'digest'`.

Alone in a network namespace, on one core beside two busy loops, 11 runs of 0.3.0, with and without workers, got no refusal of a check-in. Another correct refusal cannot be excluded for the original run. The product was not changed: its own launcher checks that the ports are free, and that its process still runs.
