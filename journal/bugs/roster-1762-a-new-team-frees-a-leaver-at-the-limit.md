# roster-1762: a new team could keep a leaver from being suspended

**Found by** a review of [roster-1500](roster-1500-default-lead-keeps-a-parked-leaver-in.md)'s fix. No release had it.

**How it showed.** Of 150 people, one has a revoked phone. A roster drops one person, and moves two to a new team. It is refused, and nobody was suspended, so the leaver went on getting mail. The command said that the file seemed damaged.

**Cause.** The refusal adds the movers only while the count stays within the limit. It took that limit from the sync's population, which includes listed phones that are revoked. The hold has a smaller population, so it allowed two where the refusal had named three, and then held none.

**Fix.** Both ask one function, with one population.

**Test.** `a_new_team_keeps_no_leaver_from_being_held_where_the_two_limits_differ`.
