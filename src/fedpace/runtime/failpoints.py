"""Crash points for the fault tests.

With FEDPACE_FAILPOINT=name:count in its environment, the process kills itself with SIGKILL when
it reaches `name` for the count-th time. Without it, a failpoint does nothing.
"""

import itertools
import os
import signal

_NAME, _, _COUNT = os.environ.get("FEDPACE_FAILPOINT", "").partition(":")
_counter = itertools.count(1)


def reach_failpoint(name: str) -> None:
    if name == _NAME and next(_counter) >= int(_COUNT or 1):
        os.kill(os.getpid(), signal.SIGKILL)
