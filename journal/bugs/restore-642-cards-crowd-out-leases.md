# restore-642: a large revocation's cards stop all mail, and hold a stolen phone's commit up

**Found by** an independent reviewer of the fix of restore-544. Rank 1.

**How it showed.** A mission is revoked, and one phone just after it, while another pair exchanges mail. Each figure is one run on the real programs, in debug builds, at a load of 100 to 260. A proxy thins each relay's links to the authority, and its own socket buffers add to the queues.

| devices, and the rate of a link | before restore-544 | with it | now |
| --- | --- | --- | --- |
| 30,000, unlimited: the one phone's *committed*, s | 0.2 | 2.2 | 0.7 |
| 10,000 at 1 Mbit/s: the same; the longest wait for mail | 1.5; 0.2 | 19.7; 19.7 | 1.5; 0.3 |
| 2,000 at 128 kbit/s: the same; the longest wait for mail | 3.4; 0.2 | 40.0; 34.2 | 3.3; 0.3 |

**Cause.** Every card went on the lease link, paced only by what the leader had not yet handed to its socket. Leases and later revocations queued behind them, and revocations commit in order.

**Fix.** The lease link carries at most 64 cards for a revocation again, and no commit waits for more. The feed brings all cards anyway, on a link of its own. So it is the *answer* to a revocation of over 64 devices that waits: it says *pending* until every custodian in reach, and most relays, have saved those cards, or for 10.2 s after the commit. That follows from the log and the feeds alone, so it holds under a new leader.

**Also weighed.** Sending the smallest revocation's cards first mends the commit, but not the leases. Pacing by the relay's word takes a new frame, and still sends each card twice.

**Cost.** The mission's answer took 3.6, 12.3 and 13.8 s in those three runs, against 0.3, 1.7 and 3.5 s before restore-544. A relay whose feed is slower than that wait, or whose disk is full, may lack cards when the answer comes. Its phones get no mail all the same. A device's own state says *revoked* from the commit on.

**Tests.** `a_stolen_phones_commit_waits_for_no_other_revocations_cards`, which failed before, also bounds what the lease link carries. `no_revocation_of_many_phones_commits_before_their_custodians_have_all_cards` now counts cards from either link.

**Review.** On real programs, 2,000 devices at 128 kbit/s, after restore-770: the one phone took 4.8 s, the mission 44 s, and mail at most 1 s.
