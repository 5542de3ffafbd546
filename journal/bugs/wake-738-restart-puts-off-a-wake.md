# wake-738: a crash of every custodian put off a wake

**Found by** an independent tester of the clients, with phones that collected only when woken. Rank 2.

**How it showed.** A phone is woken and collects. More mail comes within seconds, and all three custodians are killed and started again. No wake came in the next 70 s, in each of five such crashes. With one or two relays killed, every phone was woken within 11 s of their return.

**Cause.** By reading, a relay saves its last call, but not that the phone has heeded it. `review` in `crates/relay/src/wake/mod.rs` then keeps the quiet of 5 minutes, unless the mail is urgent. That the wake comes after that was not waited for.

**Fix.** The first receipt within that quiet marks the call's note as heeded, and a restart then keeps only 5 s.

**Dropped on paper.** No quiet after any restart, which would wake an absent phone twice, as in [wake-2](wake-2-slow-service-buzzes-without-end.md). Asking whether all that waits is newer than the call: the times of both are less exact than the second that parts them.

**Cost.** One more small write at each custodian for each wake that is heeded. It is not waited for, so a power cut can still lose it, along with the receipt.

**Test.** `test_restart_of_every_custodian_puts_off_a_wake.py`, which failed before.

**Review.** On real programs, a crash of all relays drew no second wake for mail that had had one. The fix held with one relay on 0.5.0, and with one that was down as the phone collected. Beside a relay on 0.5.0 a spare wake came in 2 of 6 runs, and in 1 of 6 before the fix; its cause was not traced. That the notes converge was only read: equal times can leave two relays with different notes until the next call, which costs a resent heap in each merge. Two older faults showed: [wake-860](wake-860-returning-relay-repeats-a-wake.md) and [wake-862](wake-862-restart-puts-off-a-failover-phones-wake.md).
