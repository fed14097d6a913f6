# An offline export read retired archives, and an import forgot them

**Found by:** the storage developer (a model).

**How it showed.** `export --offline` read from a URL in `retention.retired_archive_urls`. After an import with `--keep-archive`, removing the URL from that list did not resume its erasure, and status showed nothing. Without that option, the import did not name it among the archives that keep their data.

**Cause.** The export had its own list of archives, and the import copied the list that omits the retired ones.

**Fix.** The export omits them, by the last settings in the log until it has the state. The import keeps and names every known URL.

**Cost.** An offline export lacks what is only in a retired archive, as a live one does. Copy those objects to the current archive first.

**Tests.** `test_retired_archive_is_not_read_offline_and_the_import_names_it` in `tests/server/test_recovery_defaults.py`, and `test_retirement_of_an_archive_can_be_undone_after_an_import` in `tests/extents/test_erasure.py`.
