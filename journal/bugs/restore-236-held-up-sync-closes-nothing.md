# restore-236: a held-up sync, or the console's dialog, closes nothing

**Found by** an independent reviewer of the fixes of restore-200 to -208, from the limits that their author had listed. Rank 2.

**How it showed.** `device sync --yes` with a leaver exited with 3 in a blackout, and said that nothing was closed. Nobody acted on that, and the leaver collected.

**Cause.** Previews and syncs set no mark, and the dialog needs a preview.

**Fix.** A confirmed `device sync` sets a mark, and so do `grant sync`, `relay revoke` and a `mission set` that can end edges. One key's syncs of a kind share one mark, since a later list overtakes an earlier one. No other key's sync lifts it (restore-422).
A long roster's rows go ahead of it and were all that a waiting leader read, so the command now announces itself first. Rows are never answered, or the rest could pass for the whole. The console offers to send a revocation, suspension or replacement without its preview.

**Also weighed.** Dropping the mark if the roster turns out to take nobody out. That needs the roster in the mark, and is 0.4.0's kept request again.

**Cost.** A nightly sync that falls into an outage stops all mail until it is run again or given up, even if it has no leaver.

**Tests.** The scenes marked restore-236, and `restore::brake_lists`.

**Review.** A second reader found restore-420 to -424. Syncs that change nothing, 6,000 rows under a key newer than the backup, and syncs during four elections did no harm.
