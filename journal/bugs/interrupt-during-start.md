# Ctrl-C during the start of a simulation printed tracebacks

**Found by:** independent tester (a model), usage.

**How it showed.** Each worker that was still importing its modules printed a `KeyboardInterrupt` traceback.

**Cause.** A child ignored SIGINT only once its own function ran. The command itself handled the signal only after it had imported every subcommand.

**Fix.** The parent blocks SIGINT while it starts a child, which inherits the mask and discards the pending signal. `main` handles the interrupt too.

**Cost.** None known. An interrupt before `main` runs, while Python and Typer load, still prints a traceback.

**Test.** `tests/simulation/test_interrupts.py`.
