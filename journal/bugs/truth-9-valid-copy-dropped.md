# A valid copy was dropped for another copy's earlier date

What was left open is ended by [making doubt part of each answer](../doubt.md).

**Found by** an independent reader of the promises, where it stood as a limit, who then showed it on the real programs.

**How it showed.** A phone queued a bundle without knowing the time, and was backed up. After another reboot it dated the bundle so early that it had expired. The backup dated it
rightly, and relays accepted that copy, but the recipient dropped it.

**Cause.** The recipient passed over any bundle that had had a notice, so that it could not come behind later ones.

**Fix.** If the notice was for an expiry, and the sender was unsure of the date, the valid copy is delivered and marked `late`.

**Test.** `a_bundle_that_has_had_its_notice_under_an_earlier_date_comes_marked_on_another_branch`.

The web app now [keeps such a message for its user](app-4-dropped-after-a-week-offline.md).

**It cannot be sent** after two reboots: [truth-763](truth-763-new-bundle-is-not-sent-after-two-reboots.md). To trust the wall clock there would let a wrong one lengthen a validity.

No sender can tell these two histories apart. In one, the phone was off for 20 s, queued a bundle for 15 s, rebooted and connected. In the other, it queued that bundle at once with its wall clock 20 s ahead,
was off for 20 s, and had its clock set right. Every clock reading is the same, and in the second the bundle has expired. So to send it in the first breaks P3 in the second.

**So it is called unsent.** A copy that has expired by its earliest date before it has a position ends as `in_doubt`, with no header and so no notice. It used to be *unknown* at both ends. Two things had stood in the way.

- The store may be a backup, whose original had the bundle accepted under a later expiry. Custodians now answer a question with the edge's last position. Only if that is no further than this store has gone is the copy called unsent. To ask whether they hold the id would cost a disk read for each waiting bundle.
- A backup with fewer reboots could send what has been called unsent. So a mark is kept first, and each copy seeks it before it sends a bundle whose earliest possible expiry has passed.

While the authority is out no custodian answers, so later mail passes such a copy, as in [phone-431](phone-431-order-for-a-leaver-stops-his-mail.md).

**Tests.** `test_a_bundle_that_was_queued_just_now_arrives_or_is_called_unsent_after_two_reboots`, `a_bundle_of_unknown_age_is_called_unsent_unless_the_custodians_have_had_more_from_another_copy` and `no_backup_sends_a_bundle_that_was_called_unsent_for_its_age`.
The scene used to ask that the bundle stays queued. The library keeps no payload for its user, as the web app does: that takes a new call in every interface, and the application has the payload.

**Cost.** One more round trip for what is queued after a reboot by a phone that has been offline for longer than its validity.

**Review.** Played beside relays on 0.5.0, where the word stays `unknown`. A backup in an outage showed [truth-661](truth-661-own-positions-hide-the-originals.md). The scene asks less than it did: the application is told to send again, and must still have the payload. The history checker also excused `in_doubt` for a standby's expired repeat and for an accepted bundle, and no longer does.
