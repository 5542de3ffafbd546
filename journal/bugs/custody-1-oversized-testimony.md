# Revoking one phone stopped the network

**Found by** two independent testers: one with a hostile phone, and one with an honest mission of 900.

**How it showed.** Half a minute after `revoke`, no checkpoint was signed any more, and so nobody got mail. Restarting all six nodes did not help.

**Cause.** A custodian sent its whole testimony as one frame, and the leader put up to four into one Raft entry. Both counted items, and
readers counted bytes. An entry over 64 MiB stayed in the leader's log, where no follower would read it. A testimony over 64 MiB cut
the feed, and was sent again on each new link. A phone could also swell its own testimony, since skips had no limit there.

**Fix.**

- A relay cuts a long testimony into parts, and sends them only as fast as the feed link drains (`evidence/giving.rs`).
- The leader waits for the last part, and then logs one frame's worth at a time. The testimony counts with the last entry. A report reads it part by part.
- Skips count against an edge's limit of stretches.
- Nobody limits the length of what the authority writes: Raft entries, revocations and answers. It cannot take back what it has logged, so a limit there can only
  stop the network. This is also what lets a log that is stuck today be replicated after the upgrade.
- A relay no longer leaves a leader as silent in the middle of a long frame. By reading, a revocation of 32 MB would never have crossed a link of 100 Mbit/s.

**Tests.** `frame_sizes::` in the relay, the two `reports::` tests of long testimonies in the authority, and
`an_authority_node_reads_a_log_entry_of_any_length…` in `net`. The simulator fails on a frame over its reader's limit, and every fourth seed from 10,000 on splits each list item by item. At first that included the tests' own seeds, which a review refused as a change of their workload.

**Dropped on paper.** Sending parts as ordinary `Testimony` frames: relays are upgraded first, and an authority of 0.3.0 would have vouched for a report from the first part alone.
A limit on `mission set` turned out to be there already, in its forecast.

**Cost.** A new feed frame and a new log entry. While the authority is still on 0.3.0, a testimony over 508 KiB is withheld from it, and its report is not vouched
for until the authority is upgraded. Relays keep it only in memory, so one that was stuck in them under 0.3.0 is lost at the upgrade, and that report stays unvouched. A long testimony takes one round of the log for each 508 KiB. The authority still keeps every testimony in memory and in its snapshots.
