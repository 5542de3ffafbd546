# `send --valid-until` exited with 3 and had queued nothing

**Found by** an independent tester of the clients.

**How it showed.** After a reboot and with no relay in reach, the device does not know the time, and cannot take a deadline. Exit 3 tells a script that the bundle is in the outbox, so the report was never sent again.

**Cause.** The command called that error *unfinished*, as it does a timeout.

**Fix.** It exits with 1, as for a full disk. **Test.** `test_send_does_not_exit_with_3_when_nothing_is_queued`. **Cost.** None.
