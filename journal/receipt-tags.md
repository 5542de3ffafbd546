# Receipts without signature checks

**The problem.** Since custody-4, each of three custodians checked each receipt's signature, on its serving thread. A check takes 25 to 34 µs, and a quiet mailbox signs once for each bundle.
The incident's reconnect p99 went from about 1 s to 3 to 54 s, and was 0.5 to 0.8 s again with only the check left out. `bench/peers` went from 75 µs a delivery to 190.

## The design

A custodian frees a copy only on its recipient's word, which comes in one of three ways.

| the receipt comes | proof | cost |
| --- | --- | --- |
| On the phone's own link | The handshake | None |
| From a peer, with a tag for this relay | An HMAC over the phone's whole frame, under a key from the two static keys | One key agreement for each device and boot, on a helper thread. Then under 1 µs |
| From a peer otherwise: in a merge, from a phone on 0.4.0 or on a byte budget, or through a relay on 0.4.0 | The signature | As before, on a helper thread |

Receipts keep their format and their signatures, for senders, restored phones and merges. So a signature is checked only when it is shown to someone who has no other proof.
Tags are new fields that 0.4.0 ignores, and relays upgrade in any order.

| option | why not |
| --- | --- |
| Helper threads alone | Three checks are 75 µs or more of CPU, against a target of 36 for the whole delivery |
| Tags, with a check at the phone's own relay | It keeps false signatures out, but one check is most of that target |
| One signature for all of a phone's edges, through a Merkle tree | A live delivery has one edge in its frame. With tags no relay checks anyway, so it would save the phone some 15 µs an edge, for a second format and 32 bytes a level in each stored receipt. Not built |
| Checking late, and freeing only then | Waiting 5 s still leaves 52% of the receipts to check, and delivered bundles stay on the disk meanwhile |
| A tag for each receipt | 32 bytes each on the phone's uplink, in place of 34 a frame |
| Tags under the pass | Every relay can derive every pass |
| Storing tags, to spare merges too | The relay that needs a merge most is a new one, for which the phone made no tag |

## The arguments

**A seized relay deletes nothing elsewhere.** It can give a peer a receipt as a copy or in a merge, and both need a tag or a signature.

- A tag's key needs the phone's or that peer's private key. It is bound to the network and to both public keys in their roles, and Noise uses the same agreement only under another HMAC key.
- A tag covers every byte of its receipts, with their lengths. A replay repeats what the phone has said, and receipts only grow.
- A tag counts only if every receipt under it is on an edge to its own device. So the keys of another phone add nothing.
- It cannot pose as the phone. What can be replayed of a link is the call's 78 bytes, and a receipt has 115 or more.
- Whoever has a relay's key can now make tags for *that* relay. It counts as seized already.

**A lying phone spoils only its own mail.** It can give a false signature, with tags for any of the custodians. Those free its mail, as they would on a true one. The others keep it until it expires, as for a phone that signs nothing.
Senders check every signature themselves, so they hear *unknown*, never a false *delivered*. Its receipts pass the same quotas as before: tags go on only if the phone's own relay has kept every receipt under them.
Wrong tags cost a peer's helper two operations where there was one. Beyond 32,768 waiting copies a relay drops them and merges instead.

**Merges end, and mean what they did.** An answer's end waits for the checks of its receipts, so *whole* and *caught up* still come after them. Its bundles do not wait: a copy could always overtake a receipt.
The asker lists a false receipt in its later summaries to that peer, as before, but now one entry for each run, since a phone could grow that list.

**Reports stay true.** A custodian that has a false receipt counts its bundles as collected, which is the safe side. But no merge takes it, so after three replacements neither the bundles nor the receipt are left.
A relay that refuses a receipt in a merge therefore keeps a note on that edge, which merges pass on by a peer's word, and the counts then say *at least*. A seized relay can plant that note. It could always testify falsely.

## What went wrong

- **A false receipt silenced the custodians.** They answered no question about a bundle with a receipt, since the receipt is the answer. The sender refused it, and its cancellation and its syncs never ended.
  We had read that code and thought that expiry would end it. The simulator's lying phone failed 4 of its first 425 seeds. Now a question that was first asked 5 s ago is answered in spite of receipts, which count as a handover.
  The sender cannot decide that, since it may never see the receipt that a custodian's peer holds. A relay on 0.4.0 ignores the flag, and has taken no false receipt itself.
- Testimony left out an edge that had nothing but the note.

## Handshakes

A caller's transport goes to a helper with the bytes that were read, for each step until the link is open. So a helper has no socket and no bundle, and the fence is untouched. The node still judges a call between its opening and its answer.
The listener used to be paced by its own thread's work. It now pauses while 256 steps are away. Handshakes and the checks that a phone waits for go first, and each 65th job is another.

Still on the serving thread: the handshakes that a relay dials, the authority's signatures on leases, revocations and placements, the grants that a merge brings before the feed has, and the card of an unknown caller.

## Figures

`bench/peers --trials large`, in turn, on 12 cores of a machine with a load of 130 to 200, with quick release builds. The servers got under 3 of their 6 cores, so only the ratios mean much.

| | CPU a delivery, µs | thousand deliveries/s |
| --- | --- | --- |
| Before | 161, 153, 188 | 16.9, 16.1, 14.0 |
| Tags, with helpers for the other checks | 87, 107, 126 | 29.4, 21.4, 21.0 |
| Handshakes on helpers too, and other work of the same hour | 80, 142, 91 | 32.0, 18.6, 32.8 |
| Valkey, once | 95 | 28.9 |

That trial has no handshakes, so what moving them gains is not measured. Nor were helpers timed without tags.

The target of 36 µs is missed, but no longer for signatures. In the profile the helpers have 0.2%, the tags with all other hashing under 2%, and keeping and copying receipts about 5%.
The kernel has 37%. The largest function, at 5%, is `MailWriter::sweep`, which the store's cleaning calls.

The simulator's scene `costs` keeps it so. It counts, for each live delivery of 1 KiB, public-key operations, syncs, bytes written and writes to sockets.

## A false receipt must not hide the bundles under it

A relay told a peer not to send a false receipt again by listing it as its own. The peer then also left out the bundles under it, and a phone heard *caught up* without them (seed 930013791). Summaries now have a list of their own for those. A relay on 0.4.0 ignores it, but holds no false receipts either.
