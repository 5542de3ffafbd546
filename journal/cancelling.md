# Cancelling a bundle

## The problem

A coordinator wants an order back before a phone collects it, and acts on the answer. So *cancelled* must be true of the past, which relays forget at a
restart, and of the future, in which an old disk can return.

## Options

| for the past | verdict |
| --- | --- |
| Each custodian says what its boot has handed over | Wrong after any restart |
| The same, and *maybe* if any custodian has restarted since the bundle was queued | True, but one routine upgrade makes every waiting order *maybe* |
| Clearances, from the three custodians | Wrong if a lone custodian had the authority log its clearance and then lost its disk |
| **Clearances, from the custodians and then the authority** | Chosen. It is the report's proof. The authority answers behind a log entry, so that a deposed leader cannot |

| for the future | verdict |
| --- | --- |
| A measure in the revocation list | Every relay would keep every sender's second thoughts for good, and each would wait for a commit |
| Shrink the stored envelope | Merges are unions of positions, so an old disk's whole copy would never be shrunk |
| **A note that merges by union, checked at each release** | Chosen. A relay that is not whole releases nothing before it has merged, so the note is always there first |

The fence names the bundle's id, not its position, since a sender's backup can put the same bundle in another position. The ciphertext stays until the notice is
collected. Freeing it sooner would be a second path through the store for little gain.

A bundle that is still in the outbox could be cancelled on the spot. But a backup of the outbox would then send it after the sender had heard *cancelled*. So it takes
the same way, with its header alone.

## Wrong guesses

- The first plan reused the `abandoned` notice, which a recipient infers from a header that comes over a minute before its expiry. A bundle cancelled in its last
  minute would have been reported as expired. The relay now says so in the parcel.
- A relay calls a lone header cancelled if it is surely still valid. Otherwise it passed it on at once, and while the time was in doubt the simulator saw a
  cancelled bundle reported as expired 5 s early (one seed in 1,292). Such a header now waits until it has surely expired.
- It seemed enough that no custodian recalled a handover. But a custodian forgets handovers that are acknowledged, and drops the receipt after the expiry.
  So one that has the receipt makes no statement, and an expired bundle is always *maybe*.

## Do the tests bite?

Two faults were planted together: clearances ignored, and no notes in merges. Three of the four tests of the relay's logic failed, and so did 8 of 1,292
simulator seeds that cancel, some for a handover before the answer and some for one after it. Without them, 2,694 such seeds made 4,165 requests, of which 280
were answered *cancelled*, none falsely.

That share raised the doubt whether an ordinary cancel works. A drill now asks it directly: nothing fails, the recipient left a second before the send, and the
request comes 1 ms to 10 s after it. All 352 requests of 88 such drills were answered *cancelled*. The low share comes from the other seeds' faults and returning recipients; those causes were not counted one by one.

## A false *cancelled*, and a lax checker

A sender that is restored from two backups in turn can put one bundle in two positions. Only the log of handovers names bundles, and it is bounded, so a handover at
the other position could drop out of it. That was first written down as a limit. Now each custodian says up to when its log has dropped anything, and if that is after the
bundle was queued the answer is *maybe*. An absent phone drops nothing, so the ordinary case keeps its answer. Remembering every id was the alternative, and has no bound.

The checker used to excuse a bundle from P1, P5 and P7 from the request on, so a "caught up" with neither the bundle nor its notice passed. Now only the notice excuses it.
Demanding that the notice name the bundle failed 11 of 1,016 seeds. In the ten that were read there was a notice without an id, which is what a recipient gives when a restored
sender may be repeating itself. It cannot always rule that out, so an unnamed notice counts too, and P5 still wants one for each gap.

## What *cancelled* rests on, as of 0.5.0

Each of the recipient's three custodians fsyncs a block on the bundle. Blocks spread with every merge, so no old disk or backup brings the bundle back.
If one is written off or revoked, the other two do, from about 10 s after its last contact.
The custodians and the authority then list the relays that had a clearance to send it.
The answer is *cancelled* only if none of those has restarted, and each says that it did not send the bundle.

The answer is *maybe* in these cases:

- A relay handed the bundle over, and no receipt has come.
- A relay at which the phone may have collected it has since restarted or lost the mailbox.
- The bundle had already ended, as `expired`, `withheld` or the like. Its state then says whether it was read.
- Release 0.1.0 sealed it. Or it was queued before a restore of the authority, or up to a minute after.
- It was queued before a power cut, or up to a minute after, in which two or three authority nodes and one of the recipient's custodians restarted.
- The phone has since collected more bundles than its custodians keep a list of, and the bundle cannot be known by its place on the edge:
  the application restarted before it had one, or the library is set to follow no receipts.
- It was queued while the device did not know the time, and a relay at which the phone ever collected has restarted.
