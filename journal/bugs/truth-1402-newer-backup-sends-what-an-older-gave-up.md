# truth-1402: a newer backup sends what an older one has given up (open)

**Found by** reading, in a review of `--latest`. No seed has hit it.

**How it shows.** A phone gives a waiting bundle a position, and its link fails before a relay has it. One backup is from before that, and one from after. The older is restored, gives the bundle up, and leaves its mark. Then the newer is restored. It asks for marks only before it gives a position, so it sends the bundle, which comes marked `late` if later mail has come.

**Narrowed.** A store that knows that it is a copy calls no value from before its restore `superseded`: `a_backup_that_knows_of_its_restore_does_not_call_superseded_what_a_newer_one_may_send`. That leaves the rollback of a whole disk, and a bundle of unknown age that is called `in_doubt`.

| option | why not |
| --- | --- |
| Ask for the mark again on each link, and send only the header | The recipient would be told of a cancellation that nobody asked for. A mark is also left for a bundle that may be accepted |
| Take the position back | No store knows that a position has never left |

A notice for a bundle that its sender has given up would end it, once every recipient reads one.

**Why this release cannot end it.** The newer backup holds a position that may have left. Its store is the same whether a relay has accepted the bundle or not, and the older backup's mark is the same too. A recipient passes a position only when it has the bundle, or a header that says *cancelled*, or once it has expired. So the backup can send the bundle, say something false, or hold all later mail up for as long as 30 days. A fourth way needs a notice that recipients on 0.6.0 do not read, and a sender cannot tell its recipient's release.

**The true answer.** A backup's `in_doubt` says that the recipient has not had the bundle so far. If you then restore a newer backup, that one can still send it. Restore the newest backup first.
