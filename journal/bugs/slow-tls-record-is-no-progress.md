# TLS transfers below 2.2 kbit/s never progressed

Found by independent testers (models), devices and clients.

## Symptom

A steady upload at 240 B/s got `body_timeout`, and a download at that rate timed out in the Python client. Each retry started at offset 0.

## Cause

Both ends counted only decrypted bytes, and a record of 16 KB took longer than their idle timeout of 60 s.

## Fix

The node counts input that ends a wait, and the client reads `tcpi_bytes_received` on Linux. The client also writes records of 2 KB at the start of a body and after a failure, for the request's head, proxies and earlier releases.

Waiting for the record inside `read_into` was rejected, because the body would hold contended memory meanwhile.

## Cost

One addition per wait on a node, and one `getsockopt` per request in the client. Neither was measured. On other systems, the client still needs a higher `idle_timeout_seconds`.

## Test

`tests/client/test_slow_records.py`
