# The audit omitted issued tokens and exported models

**Found by:** the review of release 0.4.0 (a model).

**How it showed.** `fedpace token DIR alice --role administrator` created an operator, and `fedpace audit` had no entry for it. Nor had `enroll`, `fleet-key` or `model export`.

**Cause.** A token is derived from `root.key`, and a model is downloaded as by any device. No node learned of either.

**Fix.** Each command reports itself to one ready node, under the directory's administrator token, with the action `token` or `model`. It makes one attempt, since a retry could add a second entry. If no node listens or none answers within 5 s, it warns and goes on: tokens are needed before the first start and in an outage.

**Rejected.** Refusing to issue without a node breaks the documented use, and prevents nothing, since the derivation is documented for provisioning systems.

**No fix.** An issuance without a node, and `export --offline`, change no file and send no request, so no node can tell them from their absence.

**Cost.** One ledger record and one request per command, and up to 5 s more while nodes listen without a quorum. A directory without an administrator token gets the warning from `model export`.

**Test.** The last four tests of `tests/server/test_audit.py`.
