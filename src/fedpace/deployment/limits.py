"""Resource limits of this process."""

import resource

# Linux's default ceiling, for systems that report an unlimited hard limit.
_MAX_OPEN_FILE_COUNT = 1 << 20


def raise_open_file_limit() -> int:
    """Raise the soft limit, often 1,024, to the hard limit if permitted; return the result."""
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    target = _MAX_OPEN_FILE_COUNT if hard_limit == resource.RLIM_INFINITY else hard_limit
    try:
        resource.setrlimit(resource.RLIMIT_NOFILE, (target, hard_limit))
    except (OSError, ValueError):
        return soft_limit
    return target
