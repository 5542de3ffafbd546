# phone-231: a time that was heard and not stored revived old mail

**Found by** an independent reviewer of the fixes in the device library.

**How it showed.** The network's clocks lost 30 s in a power cut. A gateway had one slow answer, queued a bundle, and was restarted offline. The edge was then revoked and granted again, and the bundle arrived. The fix of phone-200 had opened that way.

**Cause.** One slow answer sets the era in memory, and is not stored. The next process found the bundle's era different from its own, took its own for the newer, and counted back from a time that was 30 s ahead.

**Fix.** The count back needs a time that was heard after the bundle was queued. Eras cannot be ordered for that, since a restore can lower their sum.

**Test.** `test_a_time_that_was_heard_and_not_stored_frees_nothing`, seen to fail.

**Cost.** None.

**Its set-up changed** with [phone-205](phone-205-slow-answers-shorten-a-validity.md)'s fix. It knew the first slow answer by a ticket's 503, and a ticket now waits for the next answer. It goes by `/readyz` instead. On `496e881b`, that turned to 200 in the same poll in which tickets turned to 503, which they stayed for 2.4 s.
A second reader found the new set-up sound. Unlike the 503, a 200 does not prove that the time is still unstored, so after a stall of 2.4 s the scene passes without its trigger.
