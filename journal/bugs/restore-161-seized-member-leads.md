# restore-161: a seized node that is still a member can lead, and hide a revocation

**Fixed** by [floors](../floors.md), which also says what a seized leader can still do. Found by reading [leases that most nodes sign](../countersigned-leases.md). The relay's half is shown on the logic. No lying Raft node was built.

**Cause.** A follower signs the nonces' root for whichever member it follows, and Raft follows any member that claims a higher term. The checkpoint around that root has only the signing key's signature. So the leader can leave out a revocation that a relay has yet to get, or make up a resumption.

**What we first thought would end it.** Followers would sign the whole checkpoint, which costs a second round trip, and would check each entry against its operator's signature, or the leader just logs the resumption. Until then, `authority replace` ends it for that node.

**Test:** `a_seized_node_that_leads_cannot_hide_a_revocation_that_the_others_have`.
