# restore-750: a leaving loses its turn with its leader

**Found by** the fix of [restore-640](restore-640-held-up-list-undoes-a-later-leaving.md), as what it left. Shown in the logic rig only.

**How it showed.** A roster is held up. An admin's `mission leave` is logged, and the leader fails at once. The admin's repeat had nothing to do. The roster's repeat then put the phone back, and deliveries began.

It took no failure if the phone was out already, and only the held-up roster would put it in.

**Cause.** A request got its mark behind the list only after its last change, and only if it had made a revocation.

**Fix.** The mark is proposed ahead of a sync's or a leaving's first change to members or edges, so no log has the change without it. A leaving by name gets one even if it changes nothing.

**Not chosen.** The same for a sync that changes nothing. A job's second try would then earn the last word.

**Cost.** Behind a held-up list, a sync that only moves devices into missions must be repeated too, and so must a leaving that changes nothing.

**Tests.** `a_leaving_keeps_its_turn_if_its_leader_fails_just_after_logging_it`, for a leaving and a newer roster, and `so_does_a_leaving_of_one_who_is_out_until_the_held_up_list_is_repeated`. Both failed without the fix.

**Review.** On real programs, a leaving had the last word when its phone was out already, and when the leader was killed after its first try. The kill was not timed to fall just after the entry. A keyed leaving showed restore-840.
