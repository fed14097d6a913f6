# A recovery revived revoked tokens although it could read the revocations

**Found by:** an independent tester (a model), upgrades. All cases are gaps in [the earlier fix](recovery-loses-other-operators-revocations.md).

| How it showed | Cause | Fix |
|---|---|---|
| After a failover, the archive's later revocation was missed | Snapshots were ordered by their writer's start, which suits only an embedded node | The newest snapshot of every process is merged, since generations only increase |
| A recovery from the export of a move ignored the moved installation's seals | The check for old copies skips another import's history | Every history with the same installation and root secret counts |
| An import ignored a running node if the directory's own administrator token was revoked too | Any error counted as "does not answer" | The root secret issues a token, as for `revoke`. Any other error of a listening node gives a notice |
| A second tester: after a replacement of the root secret, a recovery from the earlier export ignored them | They were matched with the export's secret | They are matched with that of `--credentials-from` |

A running node of another installation also no longer keeps the archive from being read.

**Cost.** The import reads one archived snapshot for each process that has ever sealed, the latest start first. After two minutes it keeps what it has, with a notice. A drill that shares the archive, which the manual forbids, contributes its revocations and key rotations.

**Test.** The last three tests of `tests/deployment/test_revocation.py`.
