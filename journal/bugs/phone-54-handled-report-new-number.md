# phone-54: a report that was handled can come under a new number

**Found by** an independent tester of the fix for phone-48, which has caused it.

**How it shows.** With failover on, the application handles a report and dies before it confirms. The disk loses the report, and its sender is suspended and resumed. It comes again, `late` and under a new number, so the manual's recipe handles it twice.

**Cause.** Its old number has gone to the `damaged` notice.

**Fix.** Other mail passes a lost bundle only if no process has shown its number. Otherwise the inbox waits, and the device is delayed as `store`.

No design does without a cost. An application that goes by its last number looks the same, once it has handled a later one, whether or not it had handled the lost one.
So a new number can repeat the report, the old number can lose it, and only waiting does neither.

**Tests.** `test_a_lost_report_keeps_its_number_through_a_hold` and `test_a_handled_report_keeps_its_number_though_other_mail_waits`.

**Cost.** Other senders' mail waits behind such a bundle until the hold ends, the bundle expires, or the application confirms its number. If the disk was too full to note that it was shown, it can still get a new one.
