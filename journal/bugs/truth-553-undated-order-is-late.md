# truth-553: a restored phone's undated order was marked `late`

**Found by** the author of the fix of [truth-204](truth-204-newest-bundle-marked-late.md), as what that left.

**Cause.** An undated bundle counts from its arrival at a custodian. That was denied to every order, since a backup can give an old one to someone who has joined since, and the recipient could not tell.

**Fix.** The sender can. An order that was queued for this very recipient says so in the milliseconds of its horizon, since released relays refuse a new flag. Its arrival then counts.

**Not built.** To mark the joiner's copy instead would leave those of a sender on 0.5.0 unmarked.

**Test.** `its_undated_order_is_late_only_for_someone_who_has_joined_since`.

**Cost.** The horizon is up to a second later. One in a thousand undated orders from a sender on 0.5.0 has those milliseconds by chance, and is then judged by its arrival too.

**Review.** It left a passed order unmarked: [phone-660](phone-660-passed-order-comes-unmarked.md).
