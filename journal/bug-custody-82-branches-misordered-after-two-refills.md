# custody-82: a restored sender's branches change places after two disks are refilled by repeats

**Found by** reading ([the order of branches](runs-and-branches.md#the-order-of-branches)), and then shown on the real programs, in 3 runs of 3.

**How it shows.** A phone that cannot tell when it queued "attack" has it accepted. Five seconds later, restored from an earlier backup, it sends "retreat".
Later backups submit "attack" again: to the custodian that missed it, and to each of the other two as they lose their disks in turn, before their repair. Then all three restart together.
The recipient gets "retreat", and then "attack", marked `late`.

**Cause,** by reading. Each disk now has the time of a repeat. Custodians agree on the first arrival, but keep that only in memory (`custody/mail/dates.rs`).

**Open.** No fix was tried. A custodian could write an earlier time to its disk when it learns one.

**Test.** `test_branches_keep_their_order_though_the_first_custodians_are_refilled_by_repeats`, expected to fail.

**Wrong guesses.** One reboot of the phone is not enough: with it the order was right. A relay that is cut from its peers stores no repeat, so the scene slows their links instead.
