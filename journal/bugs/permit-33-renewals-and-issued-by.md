# After renewals, `revoke --issued-by` missed a thief's edges, or destroyed good mail

**Found by** reading, and then shown on real processes.

**How it showed.** A stolen key granted an edge, a routine `grant renew` followed, and `revoke --issued-by` left that edge open. If the thief renewed good edges instead, the command revoked those, with their mail.

**Cause.** A grant knew only who had renewed it last.

**Fix.** A grant keeps its first issue, and each operator's last one, through new phones and restores. The command revokes an edge whose issues are all the key's, and suspends one that has others too.

**Tests.** Two regression scenes, the model, and `an_operator_keeps_what_they_issued_and_when`, which had wanted a renewed edge to be revoked, and now wants it suspended.

**Wrong turns.** Taking back just the thief's renewal was dropped on paper: it needs every earlier term, and cannot tell a good import of an edge from a blind renewal.

**Cost.** A renewed grant is about 30 bytes longer for each earlier issue. The operator must decide on the suspended edges. Renewals from before 0.4.0 have left no trace.

**Not changed.** The command does not put back what a thief has taken away: a device that he has taken out of a mission, or the rule that was there before his. Both only hold mail, and `device sync` and `mission set` bring it back.
