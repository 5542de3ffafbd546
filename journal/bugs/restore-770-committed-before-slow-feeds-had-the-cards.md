# restore-770: a large revocation was called committed before slow feeds had brought its cards

**Found by** the author of [restore-642](restore-642-cards-crowd-out-leases.md)'s fix, as its limit.

**How it showed.** In simulated time, 200 phones are revoked while no feed gets through. After 10.2 s the answer said *committed*. If the authority fails then, only 64 of them can be told under its signature, and the others do not wipe.

**Cause.** The answer's wait ended by the clock. It had to, since a relay with a full disk never says that it has saved a card.

**Fix.** Such a relay now says how far it has the feed in memory (`followed_unsaved`), and it tells phones from there. After 10.2 s the answer still waits for most relays, and for every custodian in reach but those of one zone. So each phone has a custodian that can tell it. The commit itself, and so the end of deliveries, waits for nothing new.

**A wrong guess.** We took a full relay to drop the cards. It keeps them in memory.

**What is left.** The wait ends after an hour, since the log does not say whose cards are out, and a new leader would otherwise doubt every large revocation there has been. A full relay that restarts during the outage has lost its cards.

**Cost.** One kind of frame. Within that hour, a new leader calls the revocation *pending* until most relays have followed its feed.

**Tests.** `a_revocation_of_many_phones_is_not_called_committed_before_slow_feeds_have_brought_the_cards`, which failed with the old wait, and `full_disks_hold_a_revocation_of_many_phones_up_for_one_lease`. Neither runs real processes.

**Review.** On real programs, with a new leader in each case. With a dead relay, or relays on 0.5.0, 600 devices were called committed within 10.1 s. With two relays really full, or one full and one dead, 100 devices took 10.5 s. If those full relays ran 0.5.0, the answer was still *pending* after a minute, and by reading stays so for the hour. The documented upgrade takes relays first, and so avoids that.
