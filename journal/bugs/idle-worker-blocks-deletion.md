# One idle worker kept all later payload files for ten minutes

**Found by:** an independent tester (a model).

**How it showed.** A gateway uploaded through one of two workers, after a few uploads through the other. Over 830 MiB of pruned payloads stayed, and a disk of 2 GiB refused uploads after a minute.

**Cause.** A node closes only the file numbers below every worker's open file, and the idle worker's stayed open for `storage.max_file_age_seconds`.

**Fix.** A process finishes its payload file once the node has started more later files than it has workers. Finishing it at the first later file would not do: each new file would finish the others in turn.

**Cost.** More small files under uneven load. One full file for each worker can still wait.

**Test.** The second case of `test_pruning_deletes_the_files_of_every_worker_including_an_idle_one` in `tests/server/test_workers.py`.
