# One host name without a DNS answer stopped the healthy nodes

**Found by:** an independent tester (a model).

**How it showed.** One voter was down, and queries for its name timed out. Versions took 5 to 8 s instead of 1 s. After a survivor's pause of 4 s, one survivor refused every request for the remaining 70 s.

**Cause.** Every new connection to a peer or to etcd started a lookup, which a timeout does not cancel. uvloop runs two at a time, so lookups of the healthy names waited behind a growing queue.

**Fix.** `transport/resolver.py` runs at most one lookup per name, on its own thread. The peer client, the etcd gateway and both health probes use it. If a lookup takes over 0.1 s or fails, they use the name's previous addresses, unless the name no longer exists. The Python client already had a thread per lookup.

In the finder's case, versions then kept their pace of one per second, and one request failed, at the pause.

**Cost.** With a slow name server, connections try a moved node's old address until a lookup has ended. TLS still verifies the peer. A process that starts needs DNS, and so does etcd for its own new connections.

**Test.** `tests/transport/test_resolver.py`.
