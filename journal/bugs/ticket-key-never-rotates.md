# On some builds of Python, the TLS ticket key never rotated

**Found by:** an independent tester (a model), code review.

**How it showed.** With a built-in `_ssl`, as in uv's builds, or after Python 3.14, a context still accepted its tickets after a rotation. Its memory then exposed all recorded TLS 1.2 traffic since the start, instead of four hours.

**Cause.** `set_ticket_key` silently did nothing without access to OpenSSL.

**Fix.** It reports that, and the node builds a new context, which has its own random key.

**Cost.** Workers on such a build still share no key, so fewer sessions resume.

**Test.** `test_ticket_key_rotates_without_access_to_openssl` in `tests/transport/test_device_tls.py`.
