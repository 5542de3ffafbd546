# Adding or draining a relay stranded accepted mail

**Found by** two independent testers, with no fault and a directory of 200,000 grants.

**How it showed.** After `relay add` or `relay drain`, a tenth to a third of the accepted bundles never came. The phone heard `directory_behind` for good.

**Cause.** The authority sends a card once on each feed link, and a card can come long before the grant that needs it. After each placement, and after each
start, a relay dropped the cards that no grant needed yet. If the feed was half way through, the grant then came without its card, and the relay
called its directory complete. So the same could follow a wipe, a restart or a failover, though the testers did not hit it there.

**Fix.** A relay that has dropped a card ends its feed link, so the authority's memory of what it sent is never wrong. It drops cards only once every partition has been fed,
so that the new link has nothing to repeat. A relay that is stuck today fetches everything again when it starts on this release.

Phones that were told "complete" without the card would never have asked again. A `Rewind`, which such a phone sends anyway, now brings the sender's card too.

**Tests.** `cards::` in the relay.

**Dropped on paper.** Only putting the pruning off. That leaves the authority's memory right by an argument about timing, and ending the link needs none.

**Cost.** One new feed link after a partition has moved away, and a card with each `Rewind`.

**A sender** that had missed its recipient's card got it only when that grant was renewed. At each start, it now asks for the directory from just before such a grant.
The test is `a_sender_asks_again_for_a_grant_that_came_without_its_recipients_card`.
