# A download over a slow TLS link never progressed

Found by an independent tester (a model), clients.

## Symptom

At 20 kbit/s with three URLs, the Python client received 0 bytes in 90 s. A gateway of 100 devices on a 1 Mbit/s link completed no update in 150 s. At a round trip of 1.5 s, commands failed, and at 0.7 s they printed "No node is listening".

## Cause

TLS delivers only whole records, and one of 16 KB takes 6.5 s. The client took that for silence, its readiness probe queued behind the download, and it changed node after 4 s, every time.

## Fix

Each such failover doubles the client's failover time, up to the idle timeout, and each fast request halves it again. aiohttp has no public count of the bytes below TLS. Smaller records would not help behind another proxy. The download then took 37 s, and the gateway completed 99 updates.

The commands' probe for a listening node now waits 3 s.

## Cost

A slow link still loses its first attempt or two. With two dead nodes, the second failover takes 8 s instead of 4.

## Test

`test_link_that_is_slower_than_the_failover_time_makes_progress` in `tests/client/test_connections.py`, and `tests/deployment/test_port_probe.py`
