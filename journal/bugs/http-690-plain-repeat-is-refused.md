# http-690: the repeat of a change that still held was refused

**Found by** a reviewer of http-600. No release had it.

**How it showed.** A program lost the answer to a keyed rule, grant, renewal, invite or relay's change, and repeated it. It got 409 `refused`, where 0.5.0 gave 200. A new invite was then lost.

**Cause.** These requests log something even where all is as they ask, and whatever would log under an answered key was refused. Rank 2.

**Fix.** Under an answered key, a change that is in force is left out, and the answer is made from the present state. A length is not counted anew while its term runs. Any other change is refused as before.

**Test.** `a_repeat_whose_first_try_still_holds_is_answered_and_changes_nothing`.

**Considered and dropped.** To ignore the key on these routes would let a late rule or renewal undo a later one. To store the first answer would put invites on relays, and call a rule committed that has been undone.

**Cost.** The repeat's counts are its own, so it says `unchanged` where the first try said `granted`. A job that renews under one fixed key gets 200 and renews nothing, until the term has ended.

**Review.** Made 24 keyed changes, and repeated each: after *pending*, from four callers at once, and after a kill of the admin API. Did the same with 21 of them after a kill of the leader. Each ended in 200, with the same invites.
