# One full disk stopped a sender at the two healthy custodians

**Found by** an independent tester of custody.

**How it showed.** Another program filled one relay's disk. A dispatch server that held a tenth of a disk then got `quota_exceeded` for eight bytes. Stopping the full relay cured it.

**Cause.** A disk that is short for everyone vetoed each sender who held over a sixteenth of it, so that this sender's copies would not take its reserve. That is right when the
disk is needed for the second copy, but the rule did not ask whether it was.

**Fix.** Such a disk has a say only if the third custodian cannot take the copy either. A custodian that says it is full has none. A small disk that still has room for others holds a sender to its share, as before.

**Test.** `admission::one_custodian_that_is_full_or_nearly_so_stops_no_sender` in the relay.

**What the first fix missed.** A reviewer left 3% or 10% of the disk free, and the veto was back: every filling disk passes through that stretch. So a disk that would take the bundle but for other files now has no
veto either. If it is the sender's first custodian, and both others have clearly more room, it says `disk_full`, which sends the phone on. The test is `nor_does_one_that_other_files_are_filling`.

**Wrong guess.** We meant to drop the veto altogether. An older test showed why it is there: with two crowded custodians, one sender's copies would fill both, and nothing would be accepted for anyone.

**Cost.** A nearly full relay now fills up sooner, and what it cannot take has two copies until it has room again.
