# The documented second operator could not run most commands

**Found by:** independent testers (models), operations and usage.

**How it showed.** With `connection.toml`, `ca.pem` and `admin.token`, the inspection commands, `model export` and `revoke` failed on a missing file.

**Cause.** Each command read only the least privileged token. Revocation always opened the root secret, to rewrite the token files.

**Fix.** A command uses the administrator token if its own is absent. Without a root secret, revocations and rotations change only the ledger.

**Follow-up.** An independent tester (a model) then revoked the default administrator from the second directory, which locked out the first one too. A directory with the root secret now refreshes itself with a token of a one-time name.

**Cost.** The first operator's `admin/` learns of such a revocation only at its next credential command or `--refresh`.

**Test.** `test_second_operator_needs_only_an_administrator_token` in `tests/deployment/test_revocation.py`.
