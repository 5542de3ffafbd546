# phone-190: a kill and a damaged log can leave a part of a write

**How it shows.** A process is killed while SQLite copies a commit's pages from its log to `device.db`, and the disk damages the log before the next start. The store then has some of that write, whose call never returned.

**Cause.** Only the log can finish the copying. Each row has a guard of its own, and nothing ties the rows of one commit together.

**What would end it.** A second copy of the log, which costs every commit another write.

**Test.** `a_write_is_whole_or_gone_after_a_kill_and_the_loss_of_the_log` in the device's rules, which is expected to fail. It splices the file from before and after a commit.
