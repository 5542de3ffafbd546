# truth-763: after two reboots, a valid bundle can end as `in_doubt`, unsent

It is what the fix of [truth-9](truth-9-valid-copy-dropped.md) leaves. Not sending it is forced, as the proof below shows. The loss is not: [the bundle is kept](../unsent-mail.md), and its application can send it again.

**How it shows.** A phone has been offline for longer than a bundle's validity. It reboots, queues the bundle, and reboots again before it connects. The bundle is not sent.

**Proof.** Take a phone whose last contact is at 0:00, and a bundle for an hour.

| course | it reboots and queues at | its wall clock then says | it reboots and connects at |
| --- | --- | --- | --- |
| first | 0:01 | 2:00 | 2:01 |
| second | 2:00 | 2:00 | 2:01 |

Its store and every reading of its clocks are the same in both, and no relay has heard from it. So it does the same in both. In the first the bundle has expired, and P3 forbids that it is handed over. So it cannot be sent in the second.
Only trust in the wall clock would part them, and then a wrong one would lengthen a validity.

**Tests.** `an_expired_bundle_and_a_new_one_look_the_same_after_two_reboots` plays both. `a_bundle_that_was_queued_just_now_goes_after_one_reboot_and_can_be_sent_again_after_two` plays the rest.

**Review.** By reading, the proof holds as long as no wall clock may lengthen a validity. The phone is off for most of both courses, so no monotonic clock parts them.
