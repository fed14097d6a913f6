# `import` copied the modes of a read-only export

**Found by:** independent tester (a model), operations.

**How it showed.** The new node's `data/files/` had the export's modes, such as 0555 and 0444. Only root could write there, and anyone could read a world-readable export's payloads.

**Cause.** `shutil.copytree` copies modes. The private copy of a survivor's etcd data used it too.

**Fix.** Both copy only the contents, with modes 0700 and 0600.

**Cost.** None known.

**Test.** `test_import_of_a_read_only_export_creates_private_writable_files` in `tests/server/test_damaged_history.py`.
