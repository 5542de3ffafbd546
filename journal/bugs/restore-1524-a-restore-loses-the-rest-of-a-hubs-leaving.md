# restore-1524: a restore lost the rest of a hub's leaving

**Found by** reading, with [restore-1523](restore-1523-a-half-done-leaving-of-a-hub-is-not-held.md). No release had it.

**How it showed.** The authority was restored from before a hub's leaving that was under way. Relays gave the leaving back, so the mission's orders were stopped, but the remainder was only in the log. Tending closed the other edges, and mail by name passed on each until then. A kept request held nothing, and a repeat of the command did not wait.

**Fix.** The entry that ends a restore leaves a remainder for each hub's open edges that nothing permits. The state is then as after an election: a kept request holds those edges from the first lease on, and a repeat waits for their commit. That entry signs every grant anew already, so one more look at a hub's costs little.

If the hub's card was lost too, it is still a member in the log. A dry run and a repeat then find the whole leaving to do, and so does tending, whose entry leaves a remainder of its own.

**Not chosen.** Holding the first lease back until the edges are closed. It would stop everyone's mail for a command that was never answered, and an election does not do that either.

**Test.** `a_restore_in_the_middle_of_a_leaving_leaves_no_edge_open_behind_a_kept_request_or_a_repeat`.
