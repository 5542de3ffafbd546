# permit-233: an import of one row outlasted every roster

**Found by** an independent reviewer of [filled missions](../filled-missions.md).

**How it showed.** A device that was the only new one in an import went on getting a zone's orders after a sync had taken that mission from it (rank 1).

**Cause.** The audit trail called such an import `device add`, and a sync goes by that.

**Fix.** The entry names the command that was given.

**Tests.** `test_import_of_one_row_outlasts_every_roster.py`, seen to fail without the fix.

**Cost.** Entries from before 0.6.0 cannot be told apart, and each sync [names them](permit-531-old-imports-outlast-every-roster.md).

**Review.** Only read. The command of 0.5.0 marks a `device add` in the same way, so that still counts as by name.
