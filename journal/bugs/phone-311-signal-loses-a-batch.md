# phone-311: a signal in `next_events` loses a batch

**Found by** an independent tester of the clients. Rank 2.

**How it showed.** In Python, a signal's handler raises while `next_events` takes or converts a batch. The application catches that and goes on. Its next confirmation erases the batch, here 1,000 bundles, with no notice.

**Cause.** Only the wait is safe from signals. As in [phone-310](phone-310-second-listener-erases-a-batch.md), a batch counts as shown once it is taken, and nothing puts it back.

**Fix.** The binding rewinds the inbox, as for [phone-310](phone-310-second-listener-erases-a-batch.md), on any exception that is not the library's own. An application whose own loop is interrupted needs the same, so the call is public.

**Test.** `test_signal_in_next_events_loses_a_batch.py`.

**Review.** Only read. It shared phone-401.
