# phone-221: after two reboots, a bundle was dated by an older contact

**Found by** an independent tester.

**How it showed.** An order came without its mission, or was dropped while it was valid.

**Cause.** The time was saved only every ten minutes, and after two reboots a bundle has no other date. That could lie before its sender's joining.

**Fix.** Each contact saves it, unless the last was within 2 s and the directory has no news.

**Tests.** `test_order_loses_its_mission_after_two_reboots.py`, and `after_two_reboots_a_validity_counts_from_the_last_contact`.

**Cost.** One write to the phone's store at each reconnect. It was not timed.

**Review.** By `strace`, a `recv` with no mail, 2.5 s after the last, makes 5 syncs and 12 writes, where it made none and one. On a disk that was filled before each of eight such calls, the programs with and without the fix answered alike. The mission needs only the write at news of the directory. The others keep up to ten minutes of a validity after two reboots.
