# restore-1524: a restore loses the rest of a hub's leaving (open)

**Found by** reading, with [restore-1523](restore-1523-a-half-done-leaving-of-a-hub-is-not-held.md). No test has tried it.

**How it shows.** The authority is restored from before a hub's leaving that was under way. Relays give the leaving back, so the mission's orders are stopped, but the remainder was only in the log. Tending closes the other edges, and mail by name passes on each until then. A kept request holds nothing, and a repeat of the command does not wait.

**What would end it.** After a restore, a remainder that reviews each hub's edges, once the leavings that came back without their cards are finished.
