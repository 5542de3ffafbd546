# truth-131: a standby's cancellation lists devices that were never sent the order

Ended by [tickets](../standby-tickets.md).

**Found by** reading the fix for [truth-71](truth-71-standby-cancels-only-for-todays-members.md), which caused it, and shown on the real programs.

**How it shows.** A mission of 900 loses a member, and a standby repeats an order and cancels it. In one run the answer listed 8 of the server's 20 other contacts, each as *cancelled*.
That word is true, and only the cancelled order is blocked. But the list reads as if the order had been addressed to them.

**Cause.** The first attempt's recipients are kept as a Bloom filter of at most 256 bytes. Whoever passes it is blocked and listed.

**Why the fix for truth-71 stays.** Without it, a member who was away gets an order that was called cancelled.

**Dropped on paper.** Listing none of them would hide a real recipient who may have collected it. An exact list takes kilobytes in each note, of which relays keep 8,000 a device in memory. No code was tried.

**Still to try.** A sketch that gives the exact difference of two sets, with the filter for when many have changed.

**Test.** The heavy scene `test_a_standbys_cancellation_lists_nobody_who_was_never_sent_the_order`.
