# A broken phone's mail came behind its replacement's

**Found by** an independent tester who checked a record of clients' requests against the promises.

**How it showed.** Ana sent five bundles to an absent recipient, her phone was replaced with `--broken`, and she sent a sixth. The application got 1, 6, 2, 3, 4, 5, all from "ana".

**Cause.** Two phones have two grants, and a relay lets grants take turns. Relays know no names, so nothing told them that these two are one edge.

**Fix.** A grant names the one by which the sender's name wrote to the same recipient from its last phone. A relay streams what may be released on that one first. Mail that is in quarantine, held or lapsed
holds nothing up. A whole relay may still lack a third copy, so a new phone's first mail also waits for a comparison of the mailbox, and a peer's word about its own edge is not enough.

**Tests.** `replaced::` in the relay, and `a_replacements_grant_names_that_of_the_phone_before` in the authority.

**What the first fix missed.** A reviewer's recipient had no room for the old phone's bundle, and let the other edges' parcels pass it, the new phone's among them. The library now refuses those too, and
rewinds the earlier phone's edge first (`bad_days::but_also_the_mail_of_its_senders_next_phone`). Phones before 0.4.0 still let them pass. Other reasons to drop a parcel are [custody-48](custody-48-dropped-parcel-passed-by-next-phone.md).

**Dropped on paper.** Leaving it to the recipient, which does know names. It would have dropped the new phone's parcels until it was caught up. A phone that syncs on a byte budget would then have fetched the same parcels
again and again, and never reached a verdict. Old phones would not have been mended either.

**Cost.** 18 bytes in such a grant, 8 bytes of memory for each edge at a relay, and about 150 ms and a comparison for a new phone's first bundle on each edge.
A phone that was replaced before the upgrade gets this order once its grants are renewed, or once its recipients' relays have been rebuilt.
