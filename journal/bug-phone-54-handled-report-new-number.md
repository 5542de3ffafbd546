# phone-54: a report that was handled can come under a new number (open)

**Found by** an independent tester of the fix for phone-48, which has caused it.

**How it shows.** With failover on, the application handles a report and dies before it confirms. The disk loses the report, and its sender is suspended and resumed. It comes again, `late` and under a new number, so the manual's recipe handles it twice.

**Cause.** Its old number has gone to the `damaged` notice.

**No fix has been tried.** The bundle's id is the same, and an application can go by that.

**Test.** `test_a_lost_report_keeps_its_number_through_a_hold` is expected to fail.
