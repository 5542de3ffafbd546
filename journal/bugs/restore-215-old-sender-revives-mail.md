# restore-215: a time that was behind let revoked mail go on a new grant

**Found by** an independent reader of the journal.

**How it showed.** Every machine booted with the time of its shutdown. An edge was revoked and granted again, and the time corrected. A sender on 0.4.0 sent what it had queued during the cut.

**Cause.** 0.4.0 reads no era. Later senders do, but a restore that had lost a step's card signed an earlier era again.

**Fix.** For a sender on 0.4.0, a grant dates the revocation later by all corrections since, and is issued again at each. A restore logs a gap for whatever the newest checkpoint has signed beyond the cards that came back.

**Tests.** `test_old_sender_puts_revoked_mail_on_a_new_grant.py`, `a_revocations_time_follows_a_step_only_for_a_sender_that_reads_none` and `a_restore_does_not_lower_the_sum_of_steps`.

**What failed.** Counting blackouts too made such senders drop good mail after a plain upgrade. `an_order_of_0_2_0_reaches_no_leaver_on_any_grant_until_it_is_released` showed that.

**Cost.** After a correction, such a sender gives up what it had queued within that step's length after a revocation that it has missed.

**Still open: restore-361.** A sender on 0.4.0 that connects before the time is corrected, or after a second blackout has corrected it. The authority then sees just what it sees after a short cut with right clocks. It could only bar all such senders' mail after any blackout, which the control of phone-201 forbids. Updating the phone ends it.

**Review.** Only read.
