# check-1: tests and checkers that accepted more after they had failed

**Found by** an independent review of every change between 0.4.0 and 0.5.0.

**Cause.** Each time, a test failed for a reason that looked like the test's own or like a limit, and the test gave way. The bug then had nothing that showed it.

**Fix.** Each check is back, or has a successor. Where it then fails, the bug is open, and the test is expected to fail at its own assertion. The milder test stays beside it, so that what does work is still held.

| what had been loosened | now | what that shows |
| --- | --- | --- |
| A power cut with one dead relay no longer stopped all nodes | The old faults, as a scene of their own | restore-216 |
| A report could count 2 of 3 read bundles | It must count 3 | truth-27 |
| A reader of `device.db` left after 16 s | It stays, in `test_send_hangs_behind_a_reader_of_its_store.py` | phone-202 |
| The operator asked again after a second restore | She does not, in `test_second_restore_forgets_a_held_up_revocation.py` | restore-203 |
| After two reboots, only the word *expired* was forbidden | The message must arrive, or be kept for her to send | app-4 |
| Both checkers took the library's earlier date | A bundle is owed until the expiry that was asked for | phone-205, on a starved machine |
| The checker accepted *unknown* after a kill of every node | It does not, and a logic test plays that | restore-217 |
| A scene put an old `admin.toml` back | `test_commands_refuse_a_node_that_a_restore_brought_back.py` keeps the newer | restore-210 |
| The simulator's scenes avoided three workloads | `slow-election`, `second-crawling-relay` and `thin-links-and-tiny-stores` | restore-218 (waits of up to 10.3 s), custody-215 (22 s), custody-216 (up to 393% of the bodies) |
| Each call of `sync` began the 15 s of a delay anew | Only one that moves mail or is done. Pauses between calls do not count | phone-203, in 1 of 1,500 seeds |
| The trial dated a handover at the start of an unwatched span | It does not, so a starved run fails | |
| Merges of a long body had 12 partitions | Also 13 and 192 | custody-211 |
| An edge's last receipts could take 250 calls | Also 150 | phone-208, now and then |
| A wake after a restart had shorter pauses | Also the old ones | wake-2: two relays call |
| The raw sender repeated without end on `no_second_zone` | Three times on a link | |
| The scene of costs played only crowded relays | Quiet ones too, with their old limits | It passes |
| A restored job's test lost the grants too, and looked at one edge | Both set-ups, and every edge | It passes |

Four needed nothing. phone-181 has its test. A trickled mailbox is held to 9 reads again, and the pace of sorting has a test, since a later commit than the one that the review read. The bound on the app's log rose by just what its reserve adds: 256 KiB in each of two files, which may grow to twice their rows. And the planner's model already demands that a slow relay which leaves stays a former custodian until the partition is whole.

[Later changes](../strict-checks.md) went further.

**Not put back.** Sorting a store that was never sorted may look at a record 9 times, where gathering's bound was 6. The two tests have other workloads, 9 sorts of 4 batches against 45 sorts, and the bound is on work and on no promise.

**Review.** A second reader held each check against what had been asked for, and found the table true. Two were too lax. The simulator took any bundle that a phone submitted for progress, so a starved phone
with one refused bundle began its 15 s anew in each call: now only a stored one counts. And the scene of the stalled reader demanded an end but no true answer: now the exit codes must match what is delivered.
It still waits 40 s for a timeout of 3 s, since its bug is a wait without end. The app's log peaks at 1.65 MiB, so the 1.25 MiB that had been asked for cannot hold.
Five tests that once failed while CI's stages ran side by side are not traced here, and belong to check-3.

The scene of custody-202 had since been made to skip, where its set-up used to fail, if three tries leave a relay with room. That is fair: the miss is the set-up's own race, and two logic tests and a simulator's scene hold the fix.
But it skipped before checking anything. Now it restarts the relays and demands the mail first, and only a pass becomes a skip. Taking the inodes after three misses, so as never to skip, failed in three runs of three. In the one that we looked into, only two relays filled.
