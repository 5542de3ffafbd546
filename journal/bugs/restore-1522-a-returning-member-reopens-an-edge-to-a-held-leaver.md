# restore-1522: a returning member's edge to a leaver whose leaving is held up is open for a moment (open)

**Found by** reading, in a review of the fix for [restore-999](restore-999-new-edge-to-a-held-leaver-is-open-for-a-moment.md).

**How it shows.** Ana has left a mission, and her orders to Ben wait on the held edge. Ben's leaving is held up, which suspends only open edges. Ana returns. A revocation reopens her edge, and only feeds wait for the next look, so relays release her old orders until that look's hold arrives.

**What would end it.** A hold that also suspends the mover's edges that are held already.

**Test.** `a_member_who_returns_reopens_no_edge_to_one_whose_leaving_is_held_up`, which is expected to fail.
