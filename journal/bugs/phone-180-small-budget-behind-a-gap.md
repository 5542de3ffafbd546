# phone-180: a small budget never gets past a gap

Open for long bundles behind the gap: see the end. Found by the simulator: seed 882047916 at `7b361b7e`, and 771015579 at `b34ce479`.

**How it shows.** A bundle's predecessor is at no relay, as after its sender was restored. The recipient calls `sync` on a budget of a few hundred bytes, and is never *done*.
A bundle of the sender's other branch waits too. Nothing false is said, and a larger budget ends it.

**Cause.** What a phone knows of gaps lives as long as one link. To conclude that no relay has the predecessor, that link must carry the dropped parcels three times and the edge's reminders twice: 7 KB in this seed.
Each smaller budget pays for the same first kilobyte again.

**Designs weighed, and none built.**

| design | what is wrong with it |
| --- | --- |
| Let mail use the chunk by which a call may pass its budget, until something has moved | Any credit can bring a whole chunk, so relays need a hard ceiling too. With over 5 KB behind the gap it stalls as before |
| Remember the first dropped header, and have `Collect` ask relays to leave its run out | A later header of that run may say that the predecessor was accepted. Without it the phone would say *caught up* across a loss. A restored phone would also never get its reminders |
| Keep dropped parcels in the store, so that each crosses the link once | Sound, and it saves the repeats on slow links too. It needs a bound on the disk, and the erasure of what is kept when an edge is revoked or a bundle cancelled |

The third is the one to build. The first is built meanwhile (`links/stalls.rs`), since it cannot change any answer, and two more seeds in about 60,000 had stalled behind one short parcel (977001545 and 1100047645 at `d5e52527`).
It lacks the ceiling, so a chunk can come on top of the loan. With a loan after 3 stalled calls, one of 2,608 seeds with budgets passed its allowance by 418 bytes. It now takes 20, and that seed (1200021229) still fails, by 2 KB.
