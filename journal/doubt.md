# Doubt is part of each answer

## The problem

In several places the system dropped evidence, and then answered as if it had it all. Each was shown by a scene or found by reading.

| evidence that was gone | what was said |
| --- | --- |
| An accepted bundle, after all three relays were rolled back ([truth-140](bugs/truth-140-lost-bundle-blocks-its-edge.md)) | *Accepted* and *caught up*, while the edge stood still until every earlier bundle had expired |
| A lone relay's handover (truth-27), and the receipts of over 2,048 branches | An exact count |
| The time between two reboots (truth-9) | *Expired* |
| Bundles that expired before their recipient joined (truth-17) | Nothing |
| A revoked sender's earlier request (truth-38) | `barred` |
| A sender's edges beyond the 20,000th (phone-80) | Done |

The rule: whoever drops evidence leaves a trace of that, and the answer carries it. None of the options below was timed. Those that were not chosen were argued, and not built.

## A lost bundle

A recipient that lacks position 2 and has 3 cannot tell a loss from a bundle that is still in the outbox. Only the sender knows.

| option | verdict |
| --- | --- |
| Skip after a time | Destroys a long upload on a slow link |
| Keep each body until its receipt, and send it again | Mends the loss, but a phone then keeps up to 30 days of mail that it could erase |
| The relay tells the sender, who fills the position with a header | Works for recipients on 0.4.0. But the sender must be online, and a header at one custodian destroys a bundle that the other two still have |
| A signed word of its own, kept by relays | Covers every case, and needs a new record, merge and frame |
| A new flag in the header | Relays and phones on 0.4.0 refuse it |
| **Flag 8** | Chosen. It already meant "leaves only once its predecessor is accepted", for edges of 0.1.0. The tag covers it, and 0.4.0 reads it |

The sender sets it whenever the predecessor is accepted. A position that goes on a later link than it was sealed on is sealed again with it, since a rollback of all relays breaks every link.
Sealing every bundle of a stream again would cost an opening each. The recipient needs the word first, and then a caught-up verdict for a later request.

I first meant to demand an answer from all three custodians, for fear of an old disk that nobody notices. But a relay says *delayed* in that case, so a caught-up verdict is proof enough.

The sender hears *unknown*, and no *lost*: a relay may have handed the bundle to another copy of the recipient before it lost both bundle and receipt.

A loss behind an earlier gap that has no word waits, and its edge is [held](bugs/custody-225-two-envelopes-keep-a-phone-delayed.md). To pass the later one could put the bundles between them out of order, and to pass both would skip without a word.

## Bundles that left too soon for a mark

They waited for the sender's next bundle ([truth-141](bugs/truth-141-unmarked-bundles-wait-behind-a-loss.md)).

| option | verdict |
| --- | --- |
| A word after every burst | A signature and three writes on the usual path, for a loss that P1 rules out |
| An empty, marked bundle when receipts are late | Needs no relay code. But a late receipt nearly always means an offline recipient, and the position would be counted in notices of expiry |
| The recipient asks the sender | No edge need run that way, and both must be online together |
| **A custodian asks** | Chosen. A sender that is owed receipts sends a `Watch` on each link and at least once a minute. A whole custodian whose first bundle lacks its predecessor answers with a question |

The signed answer is a note, so it is stored and merged by code that was there. There is one for each edge, since a recipient passes gaps only in order. It goes out with each `Rewind`, which a recipient with a gap repeats anyway.
The usual path pays one look-up for each watched edge that has mail.

**What is left.** The sender has to connect, and to track deliveries. Until then the recipient is *delayed* at each relay that has found damage since ([truth-202](bugs/truth-202-caught-up-behind-a-lost-bundle.md)). A recipient on 0.4.0 gets [headers](bugs/truth-141-unmarked-bundles-wait-behind-a-loss.md#a-recipient-on-040) in place of the word, and a sender on 0.4.0 gives none.

## An unsure date

*Not closely timed* would not do as the sign: every phone that has been offline for two minutes says that, and its expiries are sure. A `queued_after` of 0 would make an order pass for an outsider's.
So the sender rounds both times down to a fixed number of milliseconds, as version 2 used an odd time for a flag. That costs up to a second of a validity that is already a guess.

I first took whole seconds. The tests' clocks and users' deadlines are whole seconds, so the number is now 613. A sure date that has it twice by chance gets the weaker word.

## Branches beyond the limit

Relays kept no receipt of an edge with over 2,048 overlapping runs, which left no trace. They now keep the first 2,048, within the same bound, and so many are the trace.
A stored mark would have needed a record, a merge and a purge of its own. The price is that counts say *at least* from about 1,000 shared runs, when nothing is gone yet.

## Before a recipient joins

An expired copy keeps its header in line, as on a held edge. To keep one header in all would put the notice ahead of valid bundles that were sent before it.
So only an expired prefix folds, as at a relay: each folded copy uses up a number, and the next header counts it. Someone who never joins costs the sender one header.

## A cut survey

The relay mixes a number that never repeats into the digest. That needs no new field, and mends phones on 0.4.0 too. Such a sender is done only in a call that looks at all its open edges itself.

## What failed

- The simulator looked for a stored header's exact bytes, and failed 34 of 2,000 seeds once a resubmission could differ by its mark. It now takes either. After that, 5,000 seeds passed.
- A false loss (truth-160). A verdict says what the relay has written, not what the device has taken. A predecessor that came behind its successor and was refused for room left no trace among the gaps, so the verdict called it lost.
  If room was then made while the successor was on its way again, the successor passed it. So it did a predecessor whose chunks had stopped short, which takes a faulty relay.
  A parcel that is refused, or whose download begins, now withdraws every loss behind it. Both tests named `…_is_not_lost` gave `1 lost` before that.
- The scene asked `why` straight after `recv`, and once found `bundle_missing` still there: one custodian had the receipt, and the other two not yet. Making the scene wait was undone: `why` now leaves out a custodian that only lacks another's receipt.
- No simulated run goes past P1's limit, so none passes a lost bundle. Both checkers call that notice a violation, which tests that it is never given falsely. Scenes and the device's rules test that it is given.
- [truth-126](bugs/truth-126-least-counts-fall-short.md) was not traced. It did not show in those seeds.

## A purge is no loss

The simulator found a false `lost`. Two custodians had applied a revocation and purged an edge. The third was cut from the authority, and had never got the edge's first two bundles. Its comparison was conclusive, so the recipient passed them as lost and took the rest, just before the commit.

A verdict now says `may_be_purged` while a peer is ahead in revocations, and no loss is concluded from it. We did not make such a comparison inconclusive: in an incident, relays are a few milliseconds apart in revocations all the time, and every reconnect would wait.
