# permit-217: an audit entry changed when its devices moved

**Found by** an independent tester of permissions. Rank 2.

**How it showed.** The suspension of `harbour` later read "2 devices: ana, ben (in ridge)", and a search for `harbour` missed it.

**Cause.** The missions were looked up when the entry was read.

**Fix.** They are logged with the entry, for every command that makes a revocation. A resumption's entry also says how many of its devices and edges were not suspended.

**Not chosen.** To name only the suspended in a resumption. With a suspension on its way through the log, that ends as neither order would.

**Test.** `test_audit_entry_changes_when_its_devices_move.py`.

**Cost and limits.** Entries from before 0.6.0 still show today's missions: we first showed none, and the upgrade tests refused that. Those whose edges are only worked out in the log show none. An entry keeps eight. `revocation list` still shows today's.

**Review.** A reviewer read the fix, and tried nothing new.
