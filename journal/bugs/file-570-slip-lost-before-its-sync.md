# file-570: a restored phone could miss a file whose slip no disk had synced

The fix below now serves only phones on 0.6.0, since [receipts wait for slips](../receipts-wait-for-slips.md).

**Found by** the simulator, in seed 5710010519 of 11,000 with a restored phone.

**How it showed.** Every relay's disk hung. A phone read a bundle, left its slip and signed. It was restored, and reminded of that receipt. Then every relay lost power, and with it slip and receipt. The phone had passed the bundle for good and told of it as `restored`, so nobody asked for the file. Its sender shows it as *accepted* until it expires.

**Cause.** A bundle's receipt goes right behind its slips, and does not wait until two zones have them. Only a gateway with failover waits.

**Fix.** A relay sends a device no reminder while one of that device's slips is not on its disk. Mail and verdicts wait behind reminders, so after 1.5 s it says `busy`, and the phone tries another custodian.

**Not chosen.** Every receipt waits for its slips' answer: with one zone left such an edge would not be signed for at all. A relay reminds only of synced receipts: one whose disk hangs could then serve no restored phone.

**Cost.** A phone that needs a reminder just after it has left a slip waits for a sync and a tick. If every disk hangs, it gets no mail until one works.

**Not covered.** The slip is then on one disk. If the other two never sync it, and answer the phone's search before they have merged with that one, the phone misses it. That was only reasoned, and takes faults in two zones.

**Tests.** `a_phone_that_is_reminded_of_a_bundle_finds_its_slip_after_a_power_cut`, `a_phone_whose_reminder_waits_for_the_disk_is_sent_on_and_gets_it_if_it_stays`.

**Review.** On real programs, a phone that had not been restored got its mail within 0.4 s, with or without failover: with one disk hung, all hung, all at 3 s a sync, and only one relay up, on a hung disk. A restored one took 1 s with one hung, and 6 s at 3 s a sync. It got no mail in 25 s if every disk, or the last relay's, hung. With every disk hung it had got mail at once before the fix, though not its file.
