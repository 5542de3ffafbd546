# A sender dropped mail for a new phone, and called it unknown

**Found by** an independent tester who followed up the journal's limits.

**How it showed.** A sender missed a power cut and a replacement, or rebooted before and after writing. What it wrote 30 s after the new phone had joined was never sent, and "may have been delivered".

**Cause.** Times compared only [within one era](../regrants.md#a-time-that-is-believed-and-behind), though the clocks had been right. And *recipient replaced* became *unknown* wherever a backup's original might have judged otherwise, or the custodians' logs were too short to vouch.

**Fix.** A bundle keeps its moment by the monotonic clock. In a new era the device counts back to it from the new time (`Clock::finish_recount`). It goes if that agrees with the count forward, and both are past the revocation by more than the steps since. A grant now signs how much had been stepped before its revocation.

After two reboots no clock places the bundle, so it stays behind. It is called `in_doubt`, as on a new grant to the same phone. That word speaks only for this store, so short logs do not weaken it. It is still *unknown* if this store has submitted it, if it is a ticket's, or if custodians are silent or show a handover beyond what this store has sent.

**Tests.** The scenes `test_missed_power_cut_drops_mail_for_a_new_phone`, which now demands the delivery, and `test_two_reboots_drop_mail_for_a_new_phone`. In the rules:
`a_sender_that_missed_an_outage_sends_just_what_it_queued_after_the_revocation` and `an_undated_bundle_that_never_left_is_in_doubt_unless_custodians_have_seen_more_than_this_store_sent`.

**Dropped on paper.**

| idea | why not |
| --- | --- |
| Join two eras whenever the count bears the new time out | A time that stood still, dated the revocation, and was then corrected agrees too |
| Count back alone | A machine that was paused finds its old mail new. `a_pause_of_the_sender_after_an_unmeasured_outage_frees_nothing` guards that |
| Subtract all steps since the last contact, with no new field | After a day's outage, a day's mail behind any later revocation would be in doubt |
| Use the wall clock across two reboots | It can have been ahead, and would put last night's orders on a new grant |

**A wrong guess.** We took it that a barred bundle never leaves. But where the Welcome comes ahead of the grants, it is submitted on the old grant first. If the custodians then cannot vouch, it stays *unknown*.

**Cost.** About 30 bytes for each sent bundle, and a field in grants. No format's version changes. Mail still ends as `in_doubt` if the sender missed a blackout and also rebooted after writing, or if the network's time was wrong.

**Review.** On real processes, clocks that lost 30 s in a power cut freed nothing, whether they were corrected before the regrant, after it or never. A paused sender and a slow answer did: phone-230 to phone-232. Restored backups showed truth-230 and truth-231.
