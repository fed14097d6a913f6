# Exports and imports on storage that fails or is scarce

The first and last cases were leads from an independent checker (a model). The storage developer (a model) found the second in an audit of every write.

| Symptom | Cause | Fix |
|---|---|---|
| After one failed read, `export --offline` lacked all later archived data | It took any error for the loss of the archive | It retries for 30 s. Then it skips the extent if the archive still lists files, and the archive otherwise |
| An export whose fsync had failed looked complete | `history` was written before any JSON file was synced, and stayed after an error | Each file is synced through the descriptor that wrote it, and `history` gets its name last |
| An export without payloads seemed far too large | Its files are sparse: 255 versions of 50,000 parameters took 7 MB, with a length of 57 MB. The import then wrote all 57 MB on each voter | The import keeps the holes |

`init` and `import` now also sync the entry of the directory that they create.

## Cost

An unreachable archive, and each unreadable object, delays an offline export by 30 s.

## Test

`tests/deployment/test_export_storage.py`.
