# restore-82: a release missed mail that had arrived while the time was ahead

**Found by** reading, as what was left of [restore-33](bug-restore-33-order-after-the-time-is-set-back.md), and then shown on the real programs.

**How it showed.** A phone sends a report while the network's time is five hours ahead. The time is corrected, and the phone is revoked.
`quarantine release --before now` committed, but the recipient got nothing.

**Cause.** Relays compare the release's time with their own stamp of the arrival, which lay in the future.

**Fix.** A time after the phone's revocation vouches for all that it sent. Such a release reaches to the latest time that the network showed while the phone was in use, as `device replace --broken` does.
Since [restore-130](bug-restore-130-release-after-a-step-frees-forgeries.md), that holds only for a phone that was invited while the time was ahead, and a time before its invite's date.

**Test.** `test_a_release_frees_what_was_sent_while_the_time_was_ahead`, and `a_release_that_vouches_for_a_phone_to_its_end_frees_what_is_stamped_ahead`.

**A failed try.** The first fix passed the logic test and failed on the real programs: `now`, given just after a revocation, is earlier than its date by the width of the time's bounds.
The second allowed for that width even with no step, and so freed a little too much, which the model of operators' commands showed.

**Cost.** What such a phone gives to a relay that has not heard of its revocation is released too, for the length of the step. A time that is under twice that width before the revocation, some tenths of a second, counts as after it.

**Still open.** A release by an earlier time, such as that of a theft, or of a leaver's last reports, still leaves that mail behind. A stamp does not say on which side of the step it was made, so to free it would free the thief's too.
The logic test shows that the thief's stays. Relays would have to store the side with each bundle, which was not tried.
`test_a_release_by_the_time_of_a_theft_frees_what_was_sent_while_the_time_was_ahead` is expected to fail.

So does any release for a phone from before the time went ahead, until the step has passed: `that_also_holds_for_a_phone_from_before_the_time_went_ahead` is expected to fail. A step would have to record since when the time was ahead, which was not tried.
