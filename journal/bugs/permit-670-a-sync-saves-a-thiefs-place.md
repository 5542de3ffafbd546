# permit-670: a sync that overtook `revoke --issued-by` saved a place that the thief had given

**Found by** an independent reviewer of [permit-140](permit-140-syncs-wait-for-a-change-of-members.md)'s fix, by reading. Rank 2, and never released. Shown in the logic rig only.

**How it showed.** A stolen key joins a phone to a filled mission. While a long `revoke --issued-by` runs, a roster leaves that phone out. The revocation was *committed*, and the next roster that listed the phone put it back into the mission.

**Cause.** A leaver keeps a reservation of each place that was given by name. The job ended those that it saw when it planned, and the sync made this one later.

**Fix.** Each part looks for reservations when it is logged.

**Test.** `a_night_off_the_roster_that_overtakes_issued_by_saves_no_place_that_the_key_gave`, which failed without the fix.

**How its kind was searched for.** Parts were cut down to one device. A random job then overlapped a random sync, move or demotion, with an election in a third of the plays. Memberships and open edges were compared with those of both orders: at once, after one more roster, and after a resumption. In 875 plays that showed this bug, and [permit-676](permit-676-a-sync-saves-a-demoted-lead.md) to -678. The search is not kept, since the size of a part is a constant.
