# `serve` crashed on conda-forge's Python

Found by an independent tester (a model), usage.

## Symptom

`fedpace serve` exited with `AttributeError: module 'os' has no attribute 'memfd_create'`.

## Cause

That Python is built against glibc 2.17, which lacks the function.

## Fix

The node calls `memfd_create` of the C library that it runs on, through `ctypes`. A temporary file was rejected: a node must start on a full disk.

## Cost

None. The C library must be glibc 2.27 or later, or musl.

## Test

`test_workers_start_on_a_python_without_memfd_create` in `tests/server/test_node_process.py`
