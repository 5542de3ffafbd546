# `status` was content while mail was stuck

Since [the floor](../floor.md) such a program is refused, and the scene is gone.

**Found by** independent testers of upgrades, of custody and of the authority's recovery.

**How it showed.** With one relay left on 0.2.0, `status` said that one more node could fail, and after that failure that messages were accepted. None from an updated phone was, and no revocation committed.
It also said "All is well" while relays lacked the cards that mail needed.

**Cause.** The verdict counted every relay that reported a lease and room. And no report said anything of what a relay's devices were being told.

**Fix.** An outdated relay counts as failed, for accepting and for commits. Relays report devices that have waited over 10 s for a grant or a card, which `status` shows as `mail_stranded`, and
`why` shows as `directory_behind`. The known causes of that have their own fixes, so this is for the next one.

**Tests.** `a_relay_that_runs_but_saves_nothing_counts_as_failed`, `all_is_not_well_while_mail_waits_for_papers_that_a_relay_lacks`, and the unit test in `deliver/stranded.rs`.
No scene on real processes reaches `mail_stranded`, since we know of no way into that state any more.

**Cost.** Beside an outdated relay, `status` can say that nothing is accepted while phones on 0.2.0 still get through.
