# restore-942: a repeat is advised while the relays are being heard (open)

**Found by** restore-237's control, which failed in one of two runs of all scenes.

**How it showed.** The backup had a held-up revocation of `ben`, which was then repeated, and the phone replaced. Just after the restore, with one relay not heard yet, `status` said "repeat that now". That would revoke the new phone.

**Cause,** by reading. `leader/diagnosis/held_up.rs` words each hold from the restored state alone, though the relays may be about to show that its request was done.

**Open.** No fix has been tried. The advice should wait until the hearing is over.

**Tests.** The scene that failed is unchanged but for its name, and is expected to fail as a race. restore-237's own now demands that the network becomes well, which it cannot while the hold stays. Nobody else has read that split.
