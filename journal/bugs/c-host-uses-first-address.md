# The C client's POSIX callbacks tried only a name's first address

A lead of an independent tester (a model), clients, from reading the code. Confirmed with a replaced resolver, not on a real fleet.

**Symptom.** With one DNS name for several nodes, a meter stayed offline while the first address was down. So did one whose name resolves to IPv6 first, with nodes that listen on IPv4. A host such as `[fd00::1]:8700` never resolved.

**Cause.** `connect_socket` used the head of `getaddrinfo`'s list, and passed the brackets to it.

**Fix.** It tries each address in order, and removes the brackets.

**Cost.** A name whose addresses all time out takes 20 s per address to fail.

**Test.** `tests/client/test_c_host_platform.py`.
