# A second operator's `revoke` silently missed the linked installation

**Found by:** a lead of an independent tester (a model), operator's tools; reproduced by the storage developer (a model).

**How it showed.** From the three documented files, `revoke` printed "Revoked the tokens", and the token still worked on the second model.

**Cause.** Only `admin/linked.json` records a link, and that copy lacks it.

**Failed attempt.** A warning for every directory without the root secret. The command still exited with status 0, the warning also appeared with one model, and a complete but outdated copy got none.

**Fix.** Each ledger names its linked models, as counters among the generations that are odd while linked. `connection.toml` names them too, since `init` needs no running node. A command that has no directory for one of them applies the change where it can, and fails with that model's name and the `link` command that finishes it. Directories without the root secret can be linked if they have the same administrator token, and then reach every model. An import clears the links.

Logging the other installation's URLs was rejected: a copy for a drill would revoke real tokens, and a loopback URL would send the token to the wrong machine.

**Cost.** A link and its removal are events. A ledger that missed a removal fails these commands until `link DIR MODEL_NAME --remove`. Release 0.2.0 refuses a linked installation's `connection.toml`.

**Open in release 0.3.0.** If the first installation is down during `init`, and the `link` that `init` then asks for is not run, a copy from before `init` knows of no link. An independent tester (a model) showed the same for links that release 0.2.0 created, for which the fix had also removed the warning. The warning is back while the ledger has never logged a link, and the upgrade has a step. Any credential command from the original directory ends both cases. Failing instead would break the second operator of every upgraded installation with one model.

**Tests.** `test_revocation_by_a_second_operator_reaches_the_linked_model` and the three after it, in `tests/deployment/test_second_model.py`.

**Closed since.** A starting node logs the links of an `admin/` beside it, and `node wait`, which every rolling upgrade runs, logs those of its directory. `init` refuses a first installation on other hosts that is down. If `admin/` is elsewhere and no such command ever runs from it, nothing that the ledger or the copy can read names a link of release 0.2.0; the warning stays for that. The tests are `test_second_operator_detects_a_link_to_a_stopped_installation` and `test_second_operator_detects_a_link_from_before_the_upgrade`.
