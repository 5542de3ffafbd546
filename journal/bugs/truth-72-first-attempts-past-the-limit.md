# truth-72: past 4,000 unexpired keyed bundles, a standby's repeat counted as new

**Found by** reading the fix for [truth-68](truth-68-standbys-repeat-is-a-new-order.md), and shown on the real programs.

**How it showed.** As truth-68, for a bundle that was sent while the server's custodians held the times of 4,000 others.

**Cause.** Each time is a note in the memory of three relays, so their number has a limit.

Past it the newest went unnoted, and those are the ones that a standby repeats.

**Fix.** Custodians always keep the newest 4,000, beside up to 4,000 older ones. They choose by the time in the note, so a merge brings back nothing in the place of a newer one. See `custody/attempts.rs`.

**Tests.** The scene `test_a_busy_servers_standby_does_not_revive_what_was_withheld`, and `first_attempts_are_limited_and_leave_room_for_what_is_given_up`.

**Cost.** Up to twice as many notes for a device, and a small write for each keyed bundle however many there are.

**Left open.** [truth-102](truth-102-repeat-of-a-forgotten-attempt.md).
