# permit-140: a sync waits for a whole change of members

**Found by** reading, and shown in the logic rig.

**How it shows.** `grant sync` and `device sync` can take permission away, but begin only when a job that changes members has ended. So does a `mission move` of a device that the job changes itself.
They say nothing false meanwhile, and do not time out. `mission leave`, `revoke` and `suspend` close the same edges at once.

**Fix.** Such a sync goes in two rounds. It overtakes the job, passes its own checks and guards, and logs only what it takes away. Then it waits for its turn and runs whole. The first round leaves what a sync that died half way would, and a sync of grants looks only at explicit edges in it. That meets both objections in [long jobs](../long-jobs.md#what-was-left-in-050).

**Wrong guess.** That it was enough to let the sync in. Its plan takes many turns, in which the job finished. The job now waits for the first round.

**Tests.** `a_sync_of_grants_overtakes_a_change_of_members` and `a_roster_takes_away_ahead_of_a_change_of_members_and_has_the_last_word`, in `permissions::overtaken`.

**Moves, and `--issued-by`.** At first a move of a device that the job changes still waited, and so did syncs and moves behind a long `--issued-by`. That job now gives way as a change of members does, and a move or a demotion goes in rounds too (`missions/ahead.rs`). It takes away at once, or when the job has put the device in, and joins after the job. Its leaving is marked as half of a move, so the device keeps its fleet's orders, and a repeat under a new leader finishes it. A later part of `--issued-by` passes over a membership that has been set anew, which no resumption would else find.

Three tests in `permissions::overtaken` failed before that. Three more guard the half move, its refusal, and the membership that is set anew.

**Not chosen.** To keep the job from putting the device into the mission that it is to leave. The device could then be in none, and lose its fleet's orders. To let the move overtake whole: it would be refused for a device that the job has yet to bring.

**Cost.** It plans twice, answers only after the job, and pauses the job for its first round. A mover's edges can be held in between. If the job itself takes a device out of that mission, the move is refused as it would be afterwards. Its other devices have then left and not joined, which the error says.

**Review.** A reviewer read the first fix, and tried nothing new. A second reviewer overlapped random jobs with syncs, moves and elections in the logic rig, and found [permit-670](permit-670-a-sync-saves-a-thiefs-place.md) and permit-676 to -678. No long job was tried on the real programs.
