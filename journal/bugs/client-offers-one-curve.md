# The Python client could not reach a TLS 1.2 proxy with a P-384 certificate

**Cause.** `set_ecdh_curve` was meant to prefer P-256, but removes every other group, and in TLS 1.2 the groups also restrict the certificate's key.

**Fix.** The client offers the system's groups. Python 3.11 cannot order them. A second context for use after a failed handshake was rejected: it would lack whatever the caller adds to the first, such as a client certificate.

**Cost.** On a system that prefers P-384, a handshake costs a node [seven times as much](../client-networks.md#key-exchange), also from `fedpace fleet`. The load benchmark, which stands for firmware, still offers P-256.

**Test.** `test_client_accepts_a_tls_1_2_certificate_on_either_curve`.
