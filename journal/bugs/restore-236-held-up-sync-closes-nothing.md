# restore-236: a held-up sync, or the console's dialog, closes nothing

**Found by** an independent reviewer of the fixes of restore-200 to -208, from the limits that their author had listed. Rank 2.

**How it showed.** `device sync --yes` with a leaver exited with 3 in a blackout, and said that nothing was closed. Nobody acted on that, and the leaver collected.

**Cause.** Previews and syncs set no mark, and the dialog needs a preview.

**Open.** [The design](../marks-with-owners.md) chose this, since a nightly sync would otherwise stop all mail after each power cut.

**Tests.** The scenes marked restore-236, which are expected to fail.
