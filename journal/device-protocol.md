# The device protocol

## Problem

A meter has tens of kilobytes of RAM, no trustworthy clock, and a link that needs 27 to 80 seconds for a 200 KB model. It reboots, and it may sit behind a gateway. It must still contribute each update exactly once, to whichever node it reaches.

## Transport and format

| Option | Numbers | Result |
|---|---|---|
| JSON weights over HTTP, as FLARE's edge mode has by default | Prototype measurements: 1.03 MB per download of 50,000 values, and 493 CPU-ms per update on its server | Rejected |
| Base64 over gRPC | Prototype measurements: 267 KB, 34 CPU-ms | Rejected: firmware would also need HTTP/2 and protobuf |
| CoAP or MQTT | Not measured | Rejected: a gateway can translate, and MQTT cannot resume a message |
| HTTP/1.1, raw little-endian bodies, flat JSON for the rest | 200,443 bytes per download and 200,814 per upload, headers included. The whole C client is 6.2 KB | Chosen |

Upload metadata is in headers, not in a framed body, so a node can answer before the body is sent. In prototype measurements with 15,000 simultaneous uploads, `Expect: 100-continue` cut the server's peak memory from 544 to 359 MB. It costs one round trip, so it is optional.

## Identity of an update

| Option | Result |
|---|---|
| A counter on the device | Rejected: after a reset, a new update looks like a duplicate |
| A random identifier | Rejected: a device that forgets it contributes twice, and the server must remember every one |
| A token from check-in | Rejected: each check-in becomes a ledger write |
| `(device_id, base_version)`, with the payload's digest | Chosen: the device cannot train without knowing both |

The cost is one contribution per device and version. A fleet of one could then deadlock, so any resolved buffer advances the version and check-in answers `wait` meanwhile. A device that loses its payload and trains again gets `conflict`, which tells it that the first one counted.

## Resumable uploads

HTTP bytes per 200,000-byte upload, as the mean of 40, through a proxy that closes each connection after an exponentially distributed number of bytes (`python -m experiments.client_transfers`):

| Mean bytes per connection | Start again | Resume |
|---|---|---|
| 1,000,000 | 213,579 | 201,079 |
| 200,000 | 380,616 | 202,062 |
| 70,000 | 1,198,122 | 204,627 |

The proxy delivers every byte before the drop; a radio also loses what was in flight.

| Option | Numbers | Result |
|---|---|---|
| An upload session with its own URL, as in tus | One more request, and one more thing to keep across reboots | Rejected |
| Fixed small chunks | 2 KB ranges add 34% to an upload and 26% to a download, in headers | Allowed, for modems that need it |
| Replicate partial uploads | Writes every slow upload twice | Rejected: nothing was acknowledged, so losing one costs only time |
| The same `PUT` with `Content-Range`, keeping the bytes of any interrupted body | 0.4% overhead without a drop | Chosen |

A partial upload is keyed by identity and digest, so any node can ask its peers for it. RFC 9110 leaves a partial `PUT` to private agreement, because a server that ignores `Content-Range` would store a fragment as the whole. Here the length and digest checks would refuse it.

## What we got wrong

The first three were found by black-box tests against the first running server.

- **Interrupted bodies were saved only when the connection closed.** A failed radio link closes nothing, so a device that reconnected within the 60-second idle timeout was told offset 0. A body that stalls now moves to the spool.
- **Invalid UTF-8 in a path was replaced with U+FFFD** by the HTTP server. A gateway that sent Latin-1 identifiers would have merged distinct meters into one identity. Such identifiers are refused.
- **`HEAD` obeyed `Range`**, which RFC 9110 forbids.
- **A mistyped model name returned `not_found`**, the answer that also means "your update was never acknowledged". It is now `unknown_path`.
- **One endpoint served readiness and health.** Once health included stalled publication, clients would have left nodes that could still acknowledge. They probe `/ready`.
