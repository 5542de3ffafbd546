# wake-2: a slow push service made a phone buzz without end

**Found by** an independent tester of what Postern assumes of libraries and platforms. The second wake after a restart was found by a reviewer of loosened tests.

**How it showed.** A service that took 4.5 s to answer got a push from each custodian every 15 s, for one message. Apart from that, a phone that collected just after a restart was woken twice for its next mail.

**Cause.** A relay gave a call up after 4 s, so that it fitted its shift of 5 s, and counted it as failed though it had its effect. The second wake had another cause: a receipt begins the custodians' shifts, for what the phone may have left behind, and a later custodian's old shift could fall on new mail together with the first one's.

**Fix.** A call may take 35 s, longer than the bridge's 30 s, while the shift stays. Word of a call says how long it took, so that all can tell whether the phone has collected since it began. New mail after a receipt begins the shifts anew. After a timeout or a 504 the pause doubles up to 15 minutes, and new mail sets it back.

**Test.** `test_slow_push_service_makes_a_phone_buzz_without_end.py`, `such_a_phone_is_woken_only_once`, `unanswered_calls_come_ever_more_rarely_until_new_mail_does`.

**Wrong guess.** We blamed the second wake on a receipt that reached the peers late. A trace showed it there within 20 ms.

**Considered and dropped.** The bridge could remember a late success and give it to the retry. But if the phone has collected meanwhile there is no retry, and the next mail's call would get that old answer and no push.

**Cost.** A service that is slower than a shift can get one push from each custodian. A webhook that hangs is seen to fail after 35 s in place of 4. One that wakes the phone and never answers still does so three times in 15 minutes while the mail waits: a missed wake is the worse error.

**Review.** Only read. No find.
