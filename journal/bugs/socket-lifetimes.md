# Old uvloop releases were allowed, and half-open connections lasted hours

Found by a review of the dependencies and the transport (a model).

## Symptom

Neither was seen on a running node.

## Cause

uvloop 0.21 closes the descriptor of a cancelled `create_connection`, and the socket object later closes that number again, which may belong to another file by then. Peer connections used the kernel's keepalive default of two hours.

## Fix

`pyproject.toml` requires uvloop 0.24, the locked release. Keepalive ends a half-open connection after four minutes.

## Cost

None measured.

## Test

`tests/transport/test_sockets.py`
