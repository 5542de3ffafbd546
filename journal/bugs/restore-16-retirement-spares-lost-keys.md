# restore-16: a retirement spared keys that the backup and all relays had lost

A root key without its note is now refused: see [leases that most nodes sign](../countersigned-leases.md#retirements).

**Found by** reading the journal's admitted limits, and shown on real processes.

**How it showed.** After three rotations, all relays lost their disks and the authority went back to a backup with key 1. `rotate-key --retire-older` made keys 2 and 3, and reported success.
The lost keys 3 and 4, which a seized node or a later backup would hold, were still in force.

**Cause.** A retirement covers the epochs below its own, and its epoch followed the newest that the network remembered.

**Fix.** Only the root key has seen every key. The command notes each epoch in `FILE.epoch` beside it, before the key leaves the process, and a retirement goes on until it has passed that one.

**What was weighed.** Epochs that follow the clock would need no note. But relays and phones of release 0.3.0 say which keys they have by one number, which only works without gaps.

**Test.** The scene `test_a_retirement_covers_keys_that_the_backup_and_all_relays_have_lost`.

**Cost.** One more file, and one request for each lost key. On a read-only medium the command says that it can note nothing, and goes on. With a copy of the root key that lacks the note, nothing is left that knows of such keys.
