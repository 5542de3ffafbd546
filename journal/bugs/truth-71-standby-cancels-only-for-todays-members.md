# truth-71: a standby's cancellation misses a member who is away

**Found by** an independent tester of the clients, with truth-68.

**How it showed.** The primary's order waits for ben, who then leaves the mission. The standby repeats the order and cancels it. The answer is *cancelled*, and names only ana. ben returns, and gets the order.

**Cause.** A block holds for one recipient's edge, and the standby knows only today's members.

**Dropped on paper.** Blocking the order for those whom the standby has seen leave: it has not seen anyone who joined and left after its copy was made.
Blocking it on every edge of the sender: each cancellation would use up one of every edge's blocks, and stay *pending* while any relay of the network is down.

**Fix.** The first attempt's note has a keyed digest and a Bloom filter of its recipients. If a repeat's differ, cancelling it adds a copy for each live edge that passes the filter, and blocks that too.
Such a copy is never sent, so a stranger who passes by chance gets no notice. See `outbox/absentees.rs`.

**Test.** The scene `test_a_standbys_cancellation_covers_a_member_who_is_away`, also for a member whom the standby never saw in the mission, for `--to`, and for a cancellation that is made before the custodians have answered.

**Cost.** A keyed order's attempt is noted only once its recipients are fixed, which adds a round trip. Its note grows by 24 to 264 bytes.
By calculation, up to one stranger in 400 is blocked and listed too for an order to 128 members, one in 7 for 500, and one in 2 for 1,000.

**Not covered.** Only the first attempt is noted. After a second takeover, someone who got only the first standby's repeat, and has left since, is missed.
