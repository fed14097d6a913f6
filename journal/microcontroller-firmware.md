# A meter in 128 KB

## Problem

A trial port of the C client to a Cortex-M4 needed 216 KB of RAM plus its stack for a model of
49,664 parameters, because it trained every weight in RAM. Its author also had to write the TLS
callbacks, and found that with 2 KB record buffers check-ins worked and every download failed.

## Training

| Option | RAM for 50,090 parameters | Result |
|---|---|---|
| Every weight in float32 | 200 KB, calculated | Does not fit |
| Every weight in float16 | 100 KB, calculated | Leaves under 30 KB for TLS and the application, and rounds small steps to zero. Not built |
| Last two layers in RAM, the others read from flash | 66 KB | Chosen |
| The same with minibatches | 130 KB with a gradient buffer, calculated | Not built. One sample per step updates in place |

Frozen layers go through `fedpace_read_weights`, 64 values at a time, so the trainer accepts any
download encoding and any flash driver. It keeps trained values, not deltas, and reads the base
again when it writes the update.

Frozen tensors keep the role `parameter`. With 68% of the values frozen, that moves 200 + 100 KB
for a job. The role `constant` would move 168 KB in each direction (calculated), because constants
travel as float32 even in an update, where they are always zero. An encoding that omits them would
cut the upload to 32 KB; it needs a protocol change.

## TLS

The maximum fragment length alone saves 14.4 KB of heap (28,096 to 13,692 bytes) and costs 1.2% more
bytes per download. 512 bytes costs 5.5%. The port takes the length as a parameter and compares it
with the input buffer, so the configuration that half works is refused at initialization.

Session resumption saves 830 received bytes per connection (1,387 to 558 for an upload), and the
elliptic-curve operations of a handshake. The client closes its connection after each call, so a
job has at least three.

## Emulation and CI

The board is QEMU's `mps2-an386`. Its memory at address 0 is writable, so it can stand for flash;
the driver allows only sequential writes, so that it cannot serve as RAM. The serial link is
semihosting, which moves a buffer per call where the board's UART moves a byte. The other end only
relays TCP. Heap and stack are measured by filling them with a pattern, which includes the heap's
fragmentation.

Debian's binary Mbed TLS serves the sanitized host build, and its source package the cross build.
On two busy cores, the added installation takes about 35 s: QEMU 19 s, newlib 5 s to download and
unpack, the Mbed TLS headers 6 s and its source 3 s. The tests take 35 s with two workers, of which
11 s is the cross build.

## Wrong guesses

- The first test expected every connection after the first to resume its session. Five were full
  handshakes: each worker process of a node has its own ticket key. With one worker, all resume, so
  that test now uses one. A key shared by the workers would make resumption work on a large node.
- A fragment length of 4,096 was refused with a 16 KB input buffer. Mbed TLS compares it with the
  smaller of its two buffers.
- The link failed on `_sbrk`, although Mbed TLS had its own heap: it still refers to `calloc` as its
  default. The configuration now sets that default to `NULL`, and `_sbrk` stays undefined so that
  no C library heap can appear unnoticed.

## Measurements of the reference firmware

### Maximum fragment length

A TLS record can hold 16,384 bytes, and must fit in the receiver's buffer. With a smaller buffer, check-ins work and every download fails, unless the client negotiates a maximum fragment length (RFC 6066). Nodes honour it. The port requests `fragment_bytes`, and refuses to initialize if `MBEDTLS_SSL_IN_CONTENT_LEN` is lower. For the values up to 4,096, the same holds for `MBEDTLS_SSL_OUT_CONTENT_LEN`.

| `fragment_bytes` | Input buffer | Peak heap | TLS bytes received for a model of 200,360 |
|---|---|---|---|
| 512 | 2,048 | 13,692 | 212,223 |
| 1,024 | 2,048 | 13,760 | 206,539 |
| **2,048** | 2,048 | 13,692 | 203,697 |
| 16,384: not negotiated | 16,384 | 28,096 | 201,227 |

Use 2,048. Release 2.28 cannot reassemble a handshake message, so the whole certificate chain must fit in one fragment, and a node's certificate alone takes about 480 bytes. If a proxy ignores the extension, use full-size buffers.

### Memory

These are the bytes that the firmware reports after validating and training (arm-none-eabi-gcc 12.2, `-Os`, hardware floating point). They exclude a TCP/IP stack, which is in the modem.

| | Mbed TLS 2.28.3 | 3.6.6 | Reserved |
|---|---|---|---|
| Static RAM, with 66,296 for the trainer | 70,816 | 70,856 | |
| Heap, high-water mark | 13,760 | 12,712 | 24,576 |
| Stack, high-water mark | 4,708 | 2,968 | 8,192 |
| **RAM** | **89,284** | **86,536** | **103,584** with the static RAM |
| Program flash | 69,868 | 77,176 | |
| Flash for the served model, the base or candidate, and the update | | | 3 × 204,800 |

The link fails above 128 KB, and a stack overflow is a fault.

The trainer needs 4 bytes for each trainable value, here 16,026, and for each layer's output; `fedpace_get_workspace_count` gives the total. It reads frozen weights from flash for each sample, and uploads zeros for them, so the default policy keeps their bits. Pretrain them, because no meter changes them. With the role `parameter`, a job downloads float32 and uploads int16: 312 KB in all, with TLS. The role `constant` allows compact downloads, but sends frozen values as float32 in both directions, which costs more if they are over half of the model.
