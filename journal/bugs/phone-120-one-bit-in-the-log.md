# phone-120: one changed bit in the store's log lost all that a phone had queued or collected

**Found by** an independent tester of the clients.

**How it showed.** An application queued 20 reports offline, lived 15 s more, and was killed. One bit of `device.db-wal` then changed. At the next start all 20 were gone, with no word. Five collected orders went the same way.

**Cause.** The log was emptied only after a deletion. SQLite takes the first frame with a bad checksum for the log's end, and drops every later commit, with its spares and parities. Our tests of damage had changed only `device.db`.

**Fix.** Any write leads to a scrub, which empties the log: at once while the device is offline, a second later while it is connected, and at most once a second.

**What we dropped.** A scrub at once while connected would add syncs in the midst of every catch-up.

**Tests.** The scenes `test_one_bit_in_the_log_costs_no_queued_report` and `test_nor_a_collected_order`, seen to fail without the fix.

**Cost.** A few more syncs after a burst of writes that deletes nothing. The last second's writes are still exposed: [phone-121](phone-121-last-second-of-the-log.md).
