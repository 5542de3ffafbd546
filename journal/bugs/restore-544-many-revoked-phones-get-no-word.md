# restore-544: beyond 64 of a relay's phones, a committed revocation had no signed word for them

**Found by** the author of custody-209's fix, as its limit. Rank 2.

**How it showed.** In simulated time, a revocation of 2,000 phones committed while their custodians lacked most of their cards. If the authority fails then, those phones get no mail, but cannot believe that they are revoked, and do not wipe.

**Cause.** Only 64 cards went ahead of a revocation, so as not to delay it.

**Fix.** The rest follow it on the lease link, 64 in a turn, and only while that link has little unsent. A relay's confirmation counts once its cards are sent. A new leader sends them again for whatever is pending. A link that is too thin holds the commit up as a silent relay does, for one lease at most.

**Also weighed.** All cards ahead of the revocation would let the phones collect for as long as the signing takes. One signature over a tree of cards is cheap, but no phone on 0.5.0 reads it.

**Cost.** Relays stop delivering as soon as before, but a large revocation's commit waits for a signature for each phone, and so does any revocation behind it. `postern revoke` of 30,000 devices on three relays took 2.2, 2.4 and 3.5 s, against 0.27 to 0.30 s before. Those were debug builds, run in turns, on a machine with a load near 80. Signing each card for each custodian, as first landed, took 3.6 to 4.4 s. A relay keeps up to 65,536 cards in memory, where it kept 4,096.

**Test.** `no_revocation_of_many_phones_commits_before_their_custodians_have_all_cards`, which failed before.

**Review.** It stopped mail over thin links, and held a stolen phone's commit up. [restore-642](restore-642-cards-crowd-out-leases.md) replaces the mechanism that is described here.
