# restore-200: a held-up replacement, leaving, roster or preview closes nothing

Ended by [giving marks owners](../marks-with-owners.md), which also has the options, the wrong guesses and the costs.

**Found by** an independent tester of backups and restores, and another who followed leads.

**How it showed.** After a blackout, `device replace`, `mission leave`, `device sync` and the console's preview timed out with "safe to ask again". The last relay came back, deliveries started, and the phone collected.

**Cause.** Only `Restrict` and `RevokeOperator` could set a mark. A replacement also begins with a look at the device, and never got as far as its own request.

**Fix.** Replacements, leavings, moves and demotions have a cutoff, and the look before a replacement goes under `Intend`. A preview, or a change that names no device, says that nothing is closed and gives the command that closes.

**Tests.** The scenes marked restore-200 in `regressions/tests/recovery`, `restore::brake_owners` and `restore::brake_model`.
