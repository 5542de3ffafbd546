# truth-71: a standby's cancellation misses a member who is away (open)

**Found by** an independent tester of the clients, with truth-68.

**How it shows.** The primary's order waits for ben, who then leaves the mission. The standby repeats the order and cancels it. The answer is *cancelled*, and names only ana. ben returns, and gets the order.

**Cause.** A block holds for one recipient's edge, and the standby knows only today's members.

**Dropped on paper.** Blocking the order for those whom the standby has seen leave: it has not seen anyone who joined and left after its copy was made.
Blocking it on every edge of the sender: each cancellation would use up one of every edge's blocks, and stay *pending* while any relay of the network is down.

**Still to try.** Keep a digest of the recipients with the first attempt's time, and block the order on every edge only where the standby's recipients differ.

**Test.** The scene `test_a_standbys_cancellation_covers_a_member_who_is_away`, expected to fail.
