# permit-217: an audit entry changed when its devices moved

**Found by** an independent tester of permissions. Rank 2.

**How it showed.** The suspension of `harbour` later read "2 devices: ana, ben (in ridge)", and a search for `harbour` missed it.

**Cause.** The missions were looked up when the entry was read.

**Fix.** They are logged with the entry, for every command that makes a revocation. A resumption's entry also says how many of its devices and edges were not suspended.

**Not chosen.** To name only the suspended in a resumption. With a suspension on its way through the log, that ends as neither order would.

**Test.** `test_audit_entry_changes_when_its_devices_move.py`.

**Entries from before 0.6.0** have no missions. We first showed none, and the upgrade tests refused that. Today's are right as long as none of the devices has moved since. After that the entry reads "then or since in harbour, ridge", with all that they have left since, and a search finds it by each. To work out the exact ones was dropped: the trail does not tell a new lead from a promoted member. `an_old_entry_is_not_given_its_devices_later_missions_as_its_own` failed before.

**Cost and limits.** Entries whose edges are only worked out in the log show none. An entry keeps eight. `revocation list` still shows today's.

**Review.** A reviewer read the fix, and tried nothing new. A second one read only its test of old entries.
