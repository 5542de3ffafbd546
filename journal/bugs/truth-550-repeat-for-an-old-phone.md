# truth-550: a repeat for a phone on 0.5.0 can end as *unknown*, unsent

**Found by** an independent reader, as a part of [truth-206](truth-206-standbys-repeats.md). It is open.

**How it shows.** A standby queues a bundle between two reboots, and then repeats an older ticket for the same phone, which runs 0.5.0. The repeat is not sent.

**Cause.** That bundle signs only the earliest time that it can have. A phone on 0.5.0 marks a repeat `late` only by signed times, so it would take the repeat for the last word.

**Why it is open.** Three fixes were weighed, and none was built.

| fix | what it breaks |
| --- | --- |
| Sign a time before that bundle's | The order shows a `sent_at` that is hours wrong. It can also leave under an old clearance that no question about its ticket reaches, and then be called *cancelled* |
| Have the undated bundle sign its latest time | A backup that holds it would send it again as the newest |
| Wait until the phone is updated | All later mail for it waits too |

It ends when the phone is updated.

**Test.** `a_valid_repeat_comes_behind_such_a_bundle_to_a_phone_on_release_0_5_0_too` is expected to fail.
