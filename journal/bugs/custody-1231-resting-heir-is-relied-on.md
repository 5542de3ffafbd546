# custody-1231: a resting heir was asked for old receipts, and held up wake calls

See [the review of heirs](../proofs-in-place-of-waits.md#review).

**Fixed** for every custodian whose predecessor the placement still lists, since any newcomer lacks receipts and tokens until it is filled. A request for receipts goes past it, and it calls last.

**Tests.** `heirs::a_sender_that_asks_an_heir_hears_of_earlier_deliveries`, `heirs::nobody_waits_for_an_heir_to_wake_a_phone`
