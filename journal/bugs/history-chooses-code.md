# `verify` ran a module that the export named

**Found by:** independent tester (a model), leads.

**How it showed.** The policy's module was imported without a question; under `python -m fedpace`, even from inside the export.

**Cause.** `create_policy` resolved any logged `module:attribute`.

**Fix.** `verify` and `import` accept a custom policy only if `--allow-policy` names it. Replay checks the name before each publication.

**Cost.** Scripts that verify or import a history with a custom policy need the option. Neither command runs an evaluation hook, but imported nodes do; `import` prints its name.

**Test.** `tests/server/test_custom_policy_safety.py`.
