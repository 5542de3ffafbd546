# truth-664: a restored phone's undated order can be marked `late` for no cause

**Open.** It is what [phone-660](phone-660-passed-order-comes-unmarked.md) gives back of [truth-553](truth-553-undated-order-is-late.md). Rank 3.

**How it shows.** A restored phone queues an order between two reboots. If the grant is signed anew before it leaves, or it leaves in an outage, it is marked `late` though it is the newest.

**Cause.** A grant does not say whether either end has left the mission since an earlier edition. An original may then have let later mail pass the order.

**Test.** `also_if_a_members_grant_has_been_signed_anew` is expected to fail.
