# restore-942: a repeat is advised while the relays are being heard

**Found by** restore-237's control, which failed in one of two runs of all scenes.

**How it showed.** The backup had a held-up revocation of `ben`, which was then repeated, and the phone replaced. Just after the restore, with one relay not heard yet, `status` said "repeat that now". That would revoke the new phone.

**Cause.** `leader/diagnosis/held_up.rs` worded each hold from the restored state alone, though the relays may be about to show that its request was done.

**Fix.** The advice waits until this leader has weighed the request with a whole log, and found it still to be done. To wait only for the end of the hearing would leave a gap: the relays may bring back the repeat's revocation without the card that ends the operation, and then only the weighing finds it done.

**Tests.** `no_repeat_is_advised_before_the_relays_have_said_whether_it_was_done`, and the scene, which is unchanged but for its mark.
