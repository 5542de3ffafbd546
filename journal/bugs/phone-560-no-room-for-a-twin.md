# phone-560: a write with no room for its twin can still be torn (open)

It is what the fix of [phone-190](phone-190-kill-and-a-damaged-log.md) leaves, and takes three faults at once: a disk with no room for a second copy of the log, a kill while the log is copied, and damage to the log.

**Why the write goes on.** Confirming is how a full phone makes room, and it is a write. To refuse it would stop such a phone for good. To count the twin in the room for bundles would cut the largest that fits from 44% of the free space to 29%, and other programs could still take that room.

**Test.** `a_write_is_whole_or_gone_also_where_its_log_can_have_no_twin` is expected to fail.
