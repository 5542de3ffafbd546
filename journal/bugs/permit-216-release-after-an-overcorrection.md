# permit-216: after a correction that went too far, a release freed a thief's mail

**Found by** an independent tester of permissions, from a note in [the journal](../time-never-goes-back.md).

**How it showed.** A network is founded an hour ahead. A phone is stolen and revoked, and the time is then set back by an hour and 20 s. A release by the true time of the loss freed 20 s of the thief's mail, and `--since` missed 20 s of a key's acts.

**Cause.** A given time counts by the earliest of the readings that each earlier offset gives. A reading from before the founding was dropped as impossible, which left only the confirmed clocks. They then vouched for stamps from before their confirmation.

**Fix.** Such a reading shows that no clock had ever been right. If the loss came before the correction, it counts as the founding, and the answer says by how much. `--clocks-were-right` takes the time as it stands. A loss came before the correction if its time says so, or if its phone or key was cut off before that.

**Not chosen.** The same for every time that reads as before the founding. A network that was founded five hours ahead must free a report by the time of a theft that follows its correction (restore-82).

**What no fix can tell.** A phone that is revoked only after the correction, and whose loss by the confirmed clocks is after it too, leaves exactly the record of restore-82. The clocks are then wrong at the time of the release, and a confirmed time is taken on trust. A second, right correction is allowed for.

**Tests.** `test_release_frees_a_thiefs_mail_after_an_overcorrection.py`, and two in `permissions::steps_in_time`, which failed before the fix.

**Cost.** In a network that was founded ahead, good mail of a phone that was lost before the correction needs `--clocks-were-right`.

**Review.** A reviewer read the fix, and showed what it leaves as permit-674.
