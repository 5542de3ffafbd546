# permit-28: a mission key's sync makes a leaver's last reports unreleasable (open)

**Found by** an independent tester of the fix for permit-14, which brought this path.

**How it shows.** Ana has an edge from outside her mission. That mission's key syncs a roster without her. An admin's `quarantine release` then finds no report, while its recipient hears of it as held.

**Cause,** by reading. The sync makes her a non-leaver with ended grants, and sets their explicit term to 0 in the same revocation (`explicit_endings` in `state/directory/cuts.rs`). The release then finds nothing that would permit the edge had she stayed.

**Not fixed, and nothing has been tried yet.** The fix for permit-14 stays: before it, such a key ended outside edges and could not mend its roster.

**Test.** `test_a_missions_key_leaves_a_leavers_last_reports_releasable` is expected to fail.
