# phone-180: a small budget never gets past a gap

Found by the simulator: seed 882047916 at `7b361b7e`, and 771015579 at `b34ce479`.

**How it shows.** A bundle's predecessor is at no relay, as after its sender was restored. The recipient calls `sync` on a budget of a few hundred bytes, and is never *done*.
A bundle of the sender's other branch waits too. Nothing false is said, and a larger budget ends it.

**Cause.** What a phone knows of gaps lives as long as one link. To conclude that no relay has the predecessor, that link must carry the dropped parcels three times and the edge's reminders twice: 7 KB in this seed.
Each smaller budget pays for the same first kilobyte again.

**Designs.**

| design | what is wrong with it |
| --- | --- |
| Let mail use the chunk by which a call may pass its budget, until something has moved | Any credit can bring a whole chunk, so relays need a hard ceiling too. With over 5 KB behind the gap it stalls as before |
| Remember the first dropped header, and have `Collect` ask relays to leave its run out | A later header of that run may say that the predecessor was accepted. Without it the phone would say *caught up* across a loss. A restored phone would also never get its reminders |
| Keep dropped parcels in the store, so that each crosses the link once | Sound, and it saves the repeats on slow links too. It needs a bound on the disk, and the erasure of what is kept when an edge is revoked or a bundle cancelled |
| Store the gaps, and have each `Rewind` name the ranges that the phone has seen | Built (`inbox/gaps/frugal.rs`, and the relay's `deliver/rewind.rs`) |

The first was built first, as a loan after 20 stalled calls (`96a95e5b`). With no ceiling at the relay, a chunk came on top of it: 22,862 B on a budget of 853 in seed 1300030160, and 25,225 B on a budget of 1 in 1300074933. It is deleted.

**Fix.** The last design mends the second's two faults. A range ends at the last header seen, so later ones still come. Only when no header can add anything, since the sender's word is known or the parcel just waits for another branch, are all descendants left out.
And the relay looks up the one receipt that would close the gap, where it used to send all of the edge's. Unlike the third design, it stores no ciphertext.

- Only an authentic header is named, or a seized relay could have honest ones keep mail back.
- That no relay has the predecessor is stored, as a standing link would remember it. That it is *lost* is not: each link concludes that from its own verdict.
- A left-out parcel whose predecessor has come holds up later branches, and voids the verdict.

I had expected to store a row for each dropped parcel, and no conclusions. On paper each bundle of the other branch then cost a verdict and a `Rewind` of its own.

**Tests.** `gap_budgets.rs` of the device, and `a_rewind_on_a_budget_…` of the relay. With this change alone, 2 of 3,891 seeds with budgets failed, each by under 100 bytes of a [long greeting](../one-scheduler.md#the-allowance-is-spent-once).

**Left.** A greeting names 8 gaps, and one more for each 256 bytes of the budget. With more, or at a relay on 0.4.0, a budget that is smaller than what waits is still never *done*.
