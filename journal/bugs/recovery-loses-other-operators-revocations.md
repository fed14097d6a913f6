# A recovery lost another operator's revocations

**Found by:** the project's own manual, which listed it as a limit.

**How it showed.** A token that was revoked after the backup, from another copy of `admin/`, was valid again after the import.

**Cause.** The import took later revocations only from the one `admin/` that it was given.

**Fix.** It also takes them from the old nodes if they answer, and otherwise, with `--keep-archive`, from the newest archived snapshot.

**Still open.** If the ledger is lost and no archived seal has the revocation, nothing that the import can read shows it. An import is also not linked to a second model, since a drill must not revoke in production; it prints the commands that link it.

**Cost.** Such an import lists the archive, for at most two minutes, and waits up to 20 s for old nodes that listen without a quorum.

**Test.** `tests/deployment/test_revocation.py`, with an expected failure for the open case.
