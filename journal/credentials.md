# Device credentials

## Problem

One device must not upload or read receipts as another, for 10 million devices whose firmware has no clock and 2 KB buffers. Checking a credential must cost well under 10% of a cycle, which takes about 1 ms over three requests. In the prototype survey, FLARE's edge API did not authenticate devices at all, and Flower registers a key per node.

## Options

| Option | Cost per request | State per device | Result |
|---|---|---|---|
| A random token per device, stored in the ledger | A look-up | 32 bytes or more in every snapshot, and a write per enrollment | Rejected, not built: enrollment would need a quorum, and 10 million entries would add half to the device table |
| A client certificate per device | A handshake | None | Rejected, not built: it ends at a gateway or proxy, and needs a TLS stack on every meter |
| An Ed25519-signed token | 73 µs to verify | None | Rejected: 22% of a cycle. Its merit is that a node could not issue tokens. |
| A keyed BLAKE2b | 0.6 µs for the hash | None | Rejected: it saves 0.9 µs, and provisioning systems have HMAC-SHA256 |
| HMAC-SHA256 | 1.5 µs for the hash, 4.4 µs for the whole check | None, until it is revoked | Chosen |

These are minima of five to nine `timeit` runs on one core of a busy machine. Three checks are about 1.3% of a cycle. A node also caches its last 4,096 valid signatures, since a download in ranges repeats one token; revocation is checked on every request. A device token has 62 characters for a 13-character identifier. Enrolling 120,000 devices takes 1.2 s.

## Details

- **The token carries its device's name.** Signing only the identifier in the path would be shorter, but a download has none, and must still refuse a revoked token.
- **Each role and key identifier has its own key.** With one key, a factory that holds the fleet key could issue an administrator's token.
- **Rotation skips administrators and monitors.** Otherwise retiring a key locks out the operator who does it. For the same reason, revoking the directory's own administrator token writes the next generation to disk first: it is valid before and after the record.
- **`key_id` has no upper bound.** A node that had not yet applied a rotation would answer 401, which devices treat as permanent. Nobody can sign for a future key without the root secret, so the bound protected nothing.
- **The operator's copy of the revocations only grows.** It first mirrored the ledger. Importing an older export would then have erased the last record of later revocations; now both sides are raised to their maximum.
- **Basic authentication cannot change anything.** It was first accepted everywhere. But a browser in which an operator had typed the administrator's token sent it with another site's form, which paused the cluster.

## Limit

Every node holds the root secret, so a stolen node disk can issue any token. That disk also holds every update and a peer certificate, so signatures would have protected little.

## Certificates

Nodes use P-256 certificates that are valid as server and as client, because etcd's JSON gateway dials its own gRPC port with the server certificate. They have key identifiers and key usage, which Python 3.13 requires by default; the three-node demo passes on 3.13. They are [valid from 1970](client-networks.md#a-clock-that-shows-1970), so that a wrong clock stops neither a node nor a device.
