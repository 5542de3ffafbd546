# An order from 0.2.0 reached a leaver's new phone, or passed on a regranted edge

The scene with an earlier release is now `upgrade::missions::an_order_of_0_2_0_reaches_no_leaver_on_any_grant_until_it_is_released`, on [a sample](../floor.md).

**Found by** a reviewer of [the fix for permit-16](permit-16-order-from-0-2-0.md).

**How it showed.** `hq`, on 0.2.0, was offline. `ana` left `ridge`, and then had a new phone, or their edge was revoked and granted again. `hq` queued an order to `ridge` and connected, and `ana` collected it.

**Cause.** The gate took a grant that was newer than the leaving to mean that the sender had heard. But 0.2.0 queues by name, and uses whichever grant it then finds. Nor did the leaving name the new phone.

**Fix.** A grant tells of its sender's first grant to that name: when it was made, and to which phone. The gate goes by that time, and also by that phone's leavings. Every later leaving names that phone.

**Tests.** Two regression scenes, which also check that a release frees the mail.

**Wrong turn.** Passing leavings on to each new phone was dropped on paper: it takes a revocation for each replacement.

**Cost.** About 30 bytes on such a grant. A 0.2.0 phone's mail to a mover needs one more `--untagged-to` release after each new phone or regrant.
