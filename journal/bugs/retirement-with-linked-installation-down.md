# `rotate-key` changed nothing while a linked installation was down

**Found by:** independent testers (models), operations and clients.

**How it showed.** `rotate-key --retire` called the reachable installation up to date, but the old key worked on both, also after the documented `fedpace link`.

**Cause.** The command synchronized twice: to read the key, and to change it. The first call already raised for the unreachable installation. A plain `rotate-key` had the same fault. If the named installation was the one that was down, no command reached the linked ones.

**Fix.** One function now reads, builds the change and applies it for revocation, rotation and retirement. It treats all installations alike, and reports failures last.

**Cost.** None known.

**Test.** `test_rotation_and_retirement_take_effect_although_an_installation_fails` and `test_revocation_reaches_the_linked_installation_while_the_named_one_is_down` in `tests/deployment/test_second_model.py`.
