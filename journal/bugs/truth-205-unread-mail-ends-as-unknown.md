# truth-205: a replaced phone's unread mail ended as *unknown*

**Found by** an independent tester, with 40 ms between zones.

**Cause.** A custodian answered on two statements as soon as they proved the bundle that was asked about. The sender decides a whole ended edge by one answer, and that one took the third custodian for silent.

**Fix.** On an ended edge, two statements are enough at once only if they speak for all time. Otherwise the answer waits for the third, for a second at most. The fix is in the relay, so phones on 0.5.0 gain too.

**Test.** `test_a_sender_is_told_what_a_replaced_phone_never_got`.

**Cost.** That second, while a custodian is away.

**Review.** Only read.
