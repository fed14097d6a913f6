# A timed-out command overrode a later, confirmed one

**Found by** two independent testers (models), core and operations.

**Symptom.** A stopped node held a `pause` request whose client had given up. `resume` printed "Uploads are accepted", and when the node continued, uploads were paused. A delayed `config set` likewise switched pruning on after a confirmed `prune_after_versions=0`.

**Cause.** A control record is void once `control_epoch` has advanced. A command that found its value already in force committed nothing, so it did not advance it.

**Fix.** `AdminClient.change_metadata` returns only after the epoch has advanced. If nothing needs changing, it logs the current pause state again, which every release understands. This also covers the membership commands.

**Cost.** Such a command adds one record, and an event that says that uploads were resumed or paused.

**Test.** `test_command_that_changes_nothing_voids_a_delayed_one`.
