# The archive fell behind on busy nodes

The `archive` fault scenario, on three cores with 7% steal time, did not archive its backlog within 120 s of an outage's end. Archiving resumed at once and never stopped, but completed about 0.3 seals per second while the publisher wrote about 0.8. It was about 40 seals behind before the outage began.

The archiver read the extents of an object one at a time, and each read took several iterations of a busy event loop. It now reads adjacent extents together, and singly only those without an intact copy. The cost is a second buffer of up to one object, 32 MiB.

Uploading a seal of 200 payloads on one node, with 1 ms of other work in each iteration of the event loop, took 1.50, 1.52 and 1.55 s before, and 0.24, 0.19 and 0.19 s after, in alternate runs.

Incremental seals and the common tick of the maintenance jobs were suspected first. The first adds one lookup for each table object, and the second does not delay a job that has a backlog.

Test: `test_adjacent_extents_are_archived_without_a_read_for_each` in `tests/extents/test_archive.py`.
