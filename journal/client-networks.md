# Proxies, forks, clocks and key exchange

Each of these was reproduced with release 0.1.0.

## A proxy's own answer

Traefik answers 404 in plain text while it has no route, and 499 when its read timeout ends a slow upload. The Python client raised `ProtocolError` and stayed on that URL; the C client retried. Adding these two statuses to a list would have missed the next proxy, so the rule is now the C client's: an error without a reason code is not the coordinator's, and is retried on the next node. A wrong URL therefore takes until the deadline to fail, with the body in the message.

A success or a redirect that is not the protocol's, such as a captive portal, also moves the client on. It still raises `ProtocolError`, but only once every URL has given one.

## Forward proxies

The client ignored `http_proxy`. aiohttp's `trust_env` was rejected: it also reads `.netrc`, whose entry would collide with the bearer token, and it is a property of a session that callers may own. The client resolves the proxy once per URL with `urllib`. Falling back to a direct connection would have spared users who have `http_proxy` set for other reasons, but it would silently ignore their configuration; instead, the error names the proxy. The `fedpace` commands still connect directly. aiohttp's error for a refused tunnel can contain the proxy's URL with its password, so it is replaced.

## Fork

A child has no loop thread, so a call waited forever. Raising an error was the cheap fix, but `multiprocessing` makes the case ordinary, so the child starts its own loop and session. It keeps the inherited session alive, because finalizing it would send a TLS close on the parent's connection. For the same reason the loop uses `poll`: an `epoll` set is shared across a fork, and the child's exit could unregister the parent's socket.

## A clock that shows 1970

The protocol says that a device needs no clock, but certificates were valid from a year before their creation. Disabling the time check in our clients would not help other firmware, and would accept expired certificates. Certificates now start at the Unix epoch. An authority that devices have already pinned keeps its date, and the Python client's error then names the clock.

## Key exchange

The client's first key share decides a TLS 1.3 handshake, and the test machine's OpenSSL configuration puts P-384 first. Server CPU per handshake, in memory with OpenSSL 3.0, three alternating runs of 200 on a busy machine:

| Client | Milliseconds |
|---|---|
| The system's default, P-384 | 5.14, 5.11, 5.02 |
| P-256 | 0.73, 0.72, 0.74 |
| X25519 | 0.61, 0.61, 0.59 |

An earlier run on an idle machine gave 3.3, 0.41 and 0.34. Restricting the server instead would cost such clients a second round trip. Python 3.11 can set only one group, so `create_ssl_context` offered P-256, which every TLS 1.3 server must support, until that [made some proxies unreachable](bugs/client-offers-one-curve.md). It also gave up the post-quantum hybrid of newer OpenSSL releases. The C library has no TLS of its own, and its host platform offers X25519 and P-256.

## A silent site

With three of six nodes silently dead, an independent tester (a model) saw 42 check-ins take 16 to 30 s. Each failover doubled the next one's timeout, so three adjacent dead nodes cost 4 + 8 + 16 s. The timeout now doubles after half of the nodes, which by calculation gives 12 s and changes nothing for three nodes. Doubling only after all nodes would make a slow link wait for minutes in a large cluster. The run on separate machines was not repeated.
