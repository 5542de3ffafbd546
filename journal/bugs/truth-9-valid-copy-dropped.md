# A valid copy was dropped for another copy's earlier date

What was left open is ended by [making doubt part of each answer](../doubt.md).

**Found by** an independent reader of the promises, where it stood as a limit, who then showed it on the real programs.

**How it showed.** A phone queued a bundle without knowing the time, and was backed up. After another reboot it dated the bundle so early that it had expired. The backup dated it
rightly, and relays accepted that copy, but the recipient dropped it.

**Cause.** The recipient passed over any bundle that had had a notice, so that it could not come behind later ones.

**Fix.** If the notice was for an expiry, and the sender was unsure of the date, the valid copy is delivered and marked `late`.

**Test.** `a_bundle_that_has_had_its_notice_under_an_earlier_date_comes_marked_on_another_branch`.

The web app now [keeps such a message for its user](app-4-dropped-after-a-week-offline.md).

**Still open.** The first notice, which calls a valid bundle expired after two reboots. To trust the wall clock there would let a wrong one lengthen a validity.

No sender can tell these two histories apart. In one, the phone was off for 20 s, queued a bundle for 15 s, rebooted and connected. In the other, it queued that bundle at once with its wall clock 20 s ahead,
was off for 20 s, and had its clock set right. Every clock reading is the same, and in the second the bundle has expired. So to send it in the first breaks P3 in the second.
We also looked at the words alone. The sender hears *unknown* of a bundle that has expired by the time it is dated. To spare the recipient its `expired` notice, the bundle would have to leave no notice at all,
or one of a cancellation, which would drop a backup's valid copy again.

Nor can the sender call it unsent with what custodians say today. This was argued, and not built. The store may be a backup, whose original had the bundle accepted under a later expiry. Custodians then vouch that it was never handed over, and still hand it over.
To block it would destroy an accepted bundle. It takes a new answer, that no custodian holds the bundle, and then a mark that each backup seeks before it sends what it has dated itself.
