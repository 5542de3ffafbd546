# phone-1761: a phone with a full disk forgets the time that it heard (open)

**Found by** the simulator's [seed 400043182](check-4-failing-seeds.md#seeds-of-070). The case was first added to the promise, and a second reader took it out again.

**How it shows.** A phone reboots, queues a bundle, and hears the time while its disk is full. It reboots again, and dates the bundle as if it had never connected. In that seed, the date was 5 s early. It is never late.

**Cause,** by reading. The time is saved as part of a larger record, in a transaction that may need room for other news. A bundle's date is a further write.

**What would end it.** The time has a fixed size, so it could be written in place, in a transaction of its own. The saved time and its boot would then date the bundle after any further reboot. Only a disk that refuses every write forces the loss. This was not tried.

**Not known.** The simulator's store has no spare room. The real one keeps a margin of 256 KiB and a reserve of 512 KiB, so it should take a fuller disk there. Nobody has shown it on a real store.

**Test.** None. The simulator excuses every answer that came while the phone had a small disk, whether or not a write failed. With the fix, `may_be_unsaved` in `greetings.rs` must go.
