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
