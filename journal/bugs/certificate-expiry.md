# All certificates expired together, without a warning

The certificates of one `init` expire in the same second. Every device then failed its handshake, while a balancer that skips verification still got 200 from `/ready`. A renewal needed a rolling restart.

| Question | Options | Choice |
|---|---|---|
| How a process learns of new files | A signal or command must reach every worker, and misses files that a configuration tool copies. Reloading into the same `SSLContext` leaves a mismatched pair after a failure | Each context rereads its three files at most once per second, when a connection needs it, and is rebuilt if they changed. Files that do not load leave the last context in use, and raise `certificate_invalid` |
| A new key with each renewal | Two files cannot be replaced at once, and etcd reads both for each handshake. Without revocation, a new key does not disarm a stolen one either | `node certify` keeps an intact key |
| The authority | etcd reads it only at its start | Its warning uses the file from the node's start, so it lasts until the restart. `--renew-authority` keeps the key, so devices can switch at any time before the expiry |

Expiry is judged by the node's wall clock, as OpenSSL does. A clock that is years ahead therefore takes a node out of `/ready`. The certificate of a proxy is not monitored.

**Tests.** `tests/server/test_certificates.py`, and the fault scenario `certificates`.
