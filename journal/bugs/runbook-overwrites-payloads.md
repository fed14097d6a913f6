# The `data_lost` runbook destroyed intact payloads

**Found by:** independent tester (a model), operator's tools.

**How it showed.** On an embedded node, restoring one damaged file from an export raised the loss from 1 extent to 15.

**Cause.** The runbook replaced the file. A file that was open at the backup has the same name there, but lacks its later extents.

**Fix.** The runbook writes the backup over the file without truncating it or copying holes, and first saves the damaged file.

**Cost.** Damage in a block that should hold only zeros needs [a second command](runbook-skips-zero-blocks.md). `export --offline --files-from` merges by checksum, but needs an import.

**Test.** `test_runbook_restores_a_file_without_losing_its_later_payloads` in `tests/server/test_lost_data.py` runs the runbook's command.
