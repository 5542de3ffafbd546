# restore-1522: a returning member's edge to a leaver whose leaving was held up was open for a moment

**Found by** reading, in a review of the fix for [restore-999](restore-999-new-edge-to-a-held-leaver-is-open-for-a-moment.md).

**How it showed.** Ana had left a mission, and her orders to Ben waited on the held edge. Ben's leaving was held up, which suspended only open edges. Ana returned. A revocation reopened her edge, and only feeds wait for the next look, so relays released her old orders until that look's hold arrived.

**Fix.** The hold also suspends the edges that are held already, of each name that would lose a part, and of each member of a mission whose new rule would close an edge. So a leaver who has only held edges is held up too. The price is that a held edge from another mission stays closed until the hold ends, as the leaver's open ones do.

**Test.** `a_member_who_returns_reopens_no_edge_to_one_whose_leaving_is_held_up`.
