# `config set` failed at random with a hook and more than three nodes

**Found by** an independent tester (a model), operations.

**Symptom.** With the hook on every voter's path, 8 of 40 unrelated `config set` commands failed.

**Cause.** Whichever node received the request looked for the hook's module, which a non-voter need not have. A custom policy had the same fault.

**Fix.** A non-voter that cannot validate the settings answers 503, and the client tries the next node.

**Cost.** Invalid settings take a further request to be refused.

**Test.** `test_non_voter_without_the_hook_leaves_the_settings_to_a_voter`.
