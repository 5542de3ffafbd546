# custody-82: a restored sender's branches change places after two disks are refilled by repeats

**Found by** reading ([the order of branches](../runs-and-branches.md#the-order-of-branches)), and then shown on the real programs, in 3 runs of 3.

**How it shows.** A phone that cannot tell when it queued "attack" has it accepted. Five seconds later, restored from an earlier backup, it sends "retreat".
Later backups submit "attack" again: to the custodian that missed it, and to each of the other two as they lose their disks in turn, before their repair. Then all three restart together.
The recipient gets "retreat", and then "attack", marked `late`.

**Cause,** by reading. Each disk then had the time of a repeat. Custodians agreed on the first arrival, but kept that only in memory (`custody/mail/dates.rs`).

**Fix.** A custodian that learns an earlier time writes the envelope again with it, in the background. If recovery finds both records, it takes the earlier. The record's format is the same, and so is the late bound, which quarantines go by.

**Tests.** `test_branches_keep_their_order_though_the_first_custodians_are_refilled_by_repeats`, and `an_earlier_arrival_that_a_peer_has_told_of_outlasts_that_peers_disk_and_a_restart`.

**Cost.** One read and one write for each bundle whose time is put back. Nothing waits for that write, and a full disk puts it off. So the time is still lost if the relay restarts before it, and both other disks are gone by then.

**Wrong guesses.** One reboot of the phone is not enough: with it the order was right. A relay that is cut from its peers stores no repeat, so the scene slows their links instead.
