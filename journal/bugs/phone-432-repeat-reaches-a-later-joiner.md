# phone-432: a standby's repeat reached someone who had joined the mission since

**Found by** a reviewer, as what was left of [phone-430](phone-430-open-ticket-reaches-later-joiners.md).

**How it showed.** A ticket was made in an outage. Carol, whom the server could already reach, joined the mission afterwards. A standby repeated the ticket, and she got the order.

**Cause.** A grant did not say when its recipient had joined, so the standby took her for a member whom the stale relay had missed.

**Fix.** The authority keeps when a name that had grants to it last came into each mission, by name or by a fill, and signs that into older grants as `arrived`. An open ticket skips whoever arrived after it was made.

**Not built.** A membership's own issue has a time, and needs no new state. But a new part or rule changes it, and a true member would then silently get nothing.

**What failed.** The first version asked who a new fill would take in, which is nobody while the mission has no rule yet.

**Tests.** `nor_one_who_joins_later_on_an_older_edge`, and `a_grant_says_when_its_recipient_came_into_a_mission_whatever_part_she_has_had_since`.

**Cost.** An entry in the authority's state for each such arrival, and about 20 bytes in each older grant to that name. Arrivals from before 0.6.0 are not known, and no open ticket is that old.

**Review.** Read. A sender on 0.5.0 took grants with the new field, and its order came.
