# Shares of a relay's disk, and one admission check

## The problem

In 0.1.0 the only limit was 4 GiB an edge, and the advised disk was 4 GB. One phone that sent videos to an offline colleague filled all three
custodians, and every other order was refused. Revoking the phone freed nothing, and `status` advised draining all three relays.

Admission was also written three times. Envelopes had the full check, but skipped its times when shrunk; chunks had half of it; copies another half.
Under a lapsed grant a sender could store a header for a century and upload chunks, and the gate let its header out as a notice.

## Options for the share

Only the last was built. The figures for the others are arithmetic, for the advised 4 GB.

| option | for | against |
| --- | --- | --- |
| A fixed size, such as 256 MiB a sender | Easy to state | Sixteen phones fill the disk, and a dispatch server's honest backlog (0.5 GB a relay) does not fit |
| A fixed part of the disk, such as a tenth | Follows the disk | The same two faults, at ten phones |
| Evict the largest sender's bundles | Uses the whole disk | Breaks P1 |
| A sender may hold no more than is left free | No setting, and any number of senders leave room for another. Switches share their buffers so | A lone sender can use only half the disk, and its share moves with the others' use |

Three additions, each for a case that the plain rule gets wrong:

- **An edge's bytes count twice.** Otherwise one offline recipient takes its hub's whole share. One edge now stops at a third, the next at a ninth.
- **A quarter is kept for bundles of one chunk.** Each further sender of videos takes a third of what is left, so twenty leave next to nothing.
- **An edge with under 64 KiB waiting is charged an eighth.** When others fill the disk, a hub can be over its share without sending anything, and its next order to a phone that is online should still go.

## What the first sketch missed

- **Other custodians.** A merge must bring whatever was accepted, so refusing copies limits nothing: the merge brings them a moment later. A relay with a small disk,
  or with several first custodians in another zone, would take a share from each. So each pong carries the peer's eight largest senders, and the first custodian applies the
  rule to those figures too. They are up to a second old, and a sender can overshoot by what it sends in that time.
- **A full fellow must not veto.** Two zones are enough to accept. A peer's figures count only when the sender is the cause, and not when the disk is short of space for everyone.
  In that case a relay answers `disk_full` for itself, which sends the device to another custodian.
- **Gaps.** Bundles are pipelined, so a refused video can be overtaken by orders. If those fill the share, the queue could never be collected. What fills a gap at the head of a queue gets twice the room.
- **Uploads.** A body is judged as if none of it were here yet, so that a probe, each chunk and the envelope get the same answer. An upload that cannot fit on any edge is dropped, or
  several half-finished ones would hold the share for an hour.

The first run of the reserve's test failed for another reason: a 32 KiB test segment holds one 16 KiB chunk and is half empty. Real segments hold 500.

## Cost

Two numbers for each sender that has something queued, updated where the index is, so recovery rebuilds them. The largest queues are found by a round through the edges,
1,024 of them a tick. Nothing is kept for each bundle.

## Discarding a quarantine

Revoking the quarantined edges would have needed no new measure. But a replacement takes over only edges that are not revoked, so a discard before `device replace` would have cut
the new phone off. The discard is a measure of its own, which relays treat as the end of the edge. Sparing released bundles would need each one's arrival time, which is on disk only and
can differ between custodians, whose merges would then never agree. So the command refuses an edge with a release unless it is told `--released-too`.

## The shares, as of 0.5.0

| what | rule | with an empty disk of 4 GB |
| --- | --- | --- |
| The usable disk | What other files leave, or `disk_bytes_max`, less 32 MiB and an eighth | 3.5 GB |
| The reserve | A quarter of that takes only payloads of up to 16 KiB | 0.9 GB |
| One sender | Its bundles and uploads count, with 160 B for each record. A payload for several recipients counts once | 1.7 GB, or 1.3 GB of large bundles |
| One edge | Its bytes count twice, so that an offline recipient leaves room for the others | 1.2 GB, or 0.9 GB of large bundles |

An edge with under 64 KiB waiting takes small bundles until its sender holds eight times what is free. A bundle that fills a gap gets twice the room.

The smallest disk of a mailbox's three custodians decides, unless that one is nearly full for everyone, or short only because of other files, and the other two have room. A sender can overshoot by what it sends in a second.
Repair is never held to a share. `postern status` names the five largest queues and senders.
