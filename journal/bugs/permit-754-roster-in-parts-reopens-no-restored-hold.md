# permit-754: after a restore, a roster in parts leaves a returning member's edges closed

**Found by** the operators' model with filled missions, with parts cut down to one device. 9 of 450 plays showed it, before the fix of [permit-678](permit-678-half-a-move-keeps-suspended-fleet-orders.md) as after it. Shown in the logic rig only.

**How it showed.** A restore brings back a member's leaving. A large roster then lists her again, and also changes those whom she talks to. It said that their edges had reopened, and they stayed closed.

**Cause.** A hold that a restore has brought back ends only by the very change that permits its edge. Her part did that, and left the edge to the later part of its other end, for which the permit was old.

**Fix.** If the whole change reopens such an edge, the part that permits it does so at once.

**Tried first.** The job remembered those edges, and told the later part. That passed the model, but a repeat under a new leader would not have known.

**Not bugs.** With such parts the model also objects that tending has closed some edges of a change of rules, ahead of the job's own part. With that check off, the same 450 plays now pass.

**Test.** `a_roster_in_parts_reopens_the_edges_of_one_whose_leaving_a_restore_has_brought_back`, which failed without the fix. It also loses the leader after the first part.

**Review.** On real programs, after a restore, a roster of 230 who all talk reopened the returning member's edges, and her held mail came.
