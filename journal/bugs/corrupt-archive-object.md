# A corrupt archive object was never reported

Found by an independent tester (a model), following a limit in the documents.

The archive holds the only copy of its payloads, and nothing read it back after the upload. Only `verify` or `export` showed the damage.

The publisher now scrubs the archive's unpruned payloads and models, and reports `data_lost` until the data is restored or pruned. That costs reads from the archive at up to `storage.scrub_bytes_per_second`, which a provider may charge for.

Test: `test_corrupt_object_is_reported_until_it_is_restored` in `tests/extents/test_archive.py`.
