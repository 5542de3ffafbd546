# custody-45: an accept waited for a dead relay in the forwarder's own zone

**Found by** the simulator: the scene `silent-death` passed its bound of 1.5 s on 7 of 1,500 seeds, and on 6 at the commit before the fix.

**How it showed.** In the four seeds that we traced, a custodian died just after a move. The phone was refused after 0.5 s and went to the dead one's neighbour, which forwarded to the dead one and needed 0.8 s to give up.

**Cause.** Relays of one zone share no partition, so they have no link until one forwards. A new link is given three round trips and 300 ms, and its round trip was guessed at 150 ms, even within a zone.

**Fix.** Within a zone the guess is 10 ms, until the first answer.

**Test.** `a_new_link_to_a_dead_custodian_in_the_same_zone_is_soon_suspected`, on three seeds that took 1,544 to 1,675 ms. Seeds 0 to 1,499 now pass, and the worst of their 541,048 accepts took 1,431 ms.

**Cost.** If a neighbour takes over 330 ms to answer a new link, the phone submits again and its mail goes by another zone meanwhile.
