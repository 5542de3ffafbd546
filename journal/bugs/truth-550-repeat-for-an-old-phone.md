# truth-550: a repeat for a phone on 0.5.0 can end as *unknown*, unsent

**Found by** an independent reader, as a part of [truth-206](truth-206-standbys-repeats.md). It is open.

**How it shows.** A standby queues a bundle between two reboots, and then repeats an older ticket for the same phone, which runs 0.5.0. The repeat is not sent.

**Cause.** That bundle signs only the earliest time that it can have. A phone on 0.5.0 marks a repeat `late` only by signed times, so it would take the repeat for the last word.

**Why it is open.** The first fix below was built, and taken out. The repeat then came, marked `late`. But its header was ten minutes older than the time from which its primary has custodians vouch, so that primary could hear *expired* or *cancelled* of an order that was read.
`a_primarys_question_covers_whatever_time_its_standby_signs` failed with it. A primary cannot know what its standby has signed, so it would have to ask from the beginning of time, and hear *unknown* after any relay's restart. The others were only weighed.

| fix | what it breaks |
| --- | --- |
| Sign a time before that bundle's | The order shows a `sent_at` that is hours wrong. It can also leave under an old clearance that no question about its ticket reaches, and then be called *cancelled* |
| Have the undated bundle sign its latest time | A backup that holds it would send it again as the newest |
| Send the repeat on a branch of its own, which 0.5.0 does mark | The recipient is told of a restore, and one store would have to keep two lines of positions |
| Wait until the phone is updated | All later mail for it waits too |

It ends when the phone is updated.

**Test.** `a_valid_repeat_comes_behind_such_a_bundle_to_a_phone_on_release_0_5_0_too` is expected to fail.
