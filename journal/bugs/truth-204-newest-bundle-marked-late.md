# truth-204: a restored phone's newest bundle was marked `late`

**Found by** an independent tester.

**Cause.** After two reboots a sender signs the earliest date that a bundle can have. The recipient went by that, where the promise names the first arrival at a custodian. It heard that time only while the relay held two branches.

**Fix.** Such a parcel now has `arrived_at`, and lateness goes by it. A bundle that the backup had held cannot pass that way: the lost phone sent it ahead of all that it queued later, and no header stands for it unnamed while it may be valid.
That argument fails for a recipient that may have forgotten the bundle, and for an order, which a backup gives to later members. Those stay `late`.

**Not taken.** A `turn` on an edge without branches needs no new field. But released phones order dropped parcels by it, and would hold this one behind its own descendants.

**Tests.** `test_what_is_queued_after_a_restore_is_not_late`, and `a_restored_phones_undated_bundle_is_late_only_if_it_reached_the_relays_before_the_other_branch`.

**Cost.** Such parcels are not packed.

**Review.** Read, and its scene played again. Nothing else was tried.
