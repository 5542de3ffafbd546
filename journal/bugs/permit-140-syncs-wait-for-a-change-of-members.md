# permit-140: a sync waits for a whole change of members

**Found by** reading, and shown in the logic rig.

**How it shows.** `grant sync` and `device sync` can take permission away, but begin only when a job that changes members has ended. So does a `mission move` of a device that the job changes itself.
They say nothing false meanwhile, and do not time out. `mission leave`, `revoke` and `suspend` close the same edges at once.

**Fix.** Such a sync goes in two rounds. It overtakes the job, passes its own checks and guards, and logs only what it takes away. Then it waits for its turn and runs whole. The first round leaves what a sync that died half way would, and a sync of grants looks only at explicit edges in it. That meets both objections in [long jobs](../long-jobs.md#what-is-left).

**Wrong guess.** That it was enough to let the sync in. Its plan takes many turns, in which the job finished. The job now waits for the first round.

**Tests.** `a_sync_of_grants_overtakes_a_change_of_members` and `a_roster_takes_away_ahead_of_a_change_of_members_and_has_the_last_word`, in `permissions::overtaken`.

**Cost and limits.** It plans twice, and answers only after the job. A mover's edges can be held in between. A `mission move` of a device that the job changes still waits, since what it means depends on the job. Syncs also still wait for a long `--issued-by`.

**Review.** A reviewer read the fix, and tried nothing new.
