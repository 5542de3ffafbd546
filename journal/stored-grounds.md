# A relay stores why it admitted an order

This ends permit-713, permit-722, custody-830, truth-831, truth-715 and truth-900.

## The problem

A relay asked twice whether an order may pass: when it admitted it, and again when it released it, by that day's grant. Each feature that changed what a grant lists made the second answer differ from the first. The patches were guesses from clocks:

| guess | what it got wrong |
| --- | --- |
| An unlisted order is an outsider's if it arrived within 5 s of the last `--members` | A stale relay's later order was lost, and so were the later pieces of a file. A repeated `--members` moved the time, and let out an order that was stored only for its notice |
| A recipient whose last arrival is near the fill came with the fill | A return from another zone looked the same. That lost an accepted order with no fault at all |
| A header with no block is for a leaving if the grant or a return shows one | Otherwise it was called *cancelled* |
| An order ranks 1 ms before its queueing, and its header by its arrival | An order that its phone could not date ranked by its arrival too, and a dated text behind the header pulled that ahead |

The simulator saw none of this. It drew no filled mission, and its checker took any leaving since the sending as the excuse for a notice, even for one that said *cancelled*.

## The simulator first

Two faults are new. In one, an outsider's orders wait while their mission is filled, and while their recipient changes zone and returns. In the other a backup repeats an order after a leaving: undated, dated, or with its position and one custodian down.

A history knows only when an application read a notice, so the new check is in the simulator: an accepted order's notice must have been written while an end was out of the mission. The history checker no longer takes a leaving as the excuse for *cancelled*.

| seeds that draw | 0.6.0's logic | now |
| --- | --- | --- |
| the outsider | 9 of 133 lose an order | 0 of 378 |
| the backup | 3 of 132 | 0 of 381 |

Of 2,700 seeds of all kinds, one broke P5 as it does on 0.6.0's logic, with no order involved. Of 1,058 more with the backup, one had the simulator resend an outsider's order to a filled mission, which is rightly refused. In the other, 943925, a restored phone got the notice of an order that it had read and forgotten, and the check still wanted an end for that order's file.

With the parts of the fix taken out together, nine of the relay's tests of missions fail.

## The rule

**A stored order has a ground, and ends only on a standing leaving, a block, or a joining that a restore has lost.**

- The ground of a whole order is *member* or *outsider*. That of a header alone is *cancelled* or *left out*. It takes four bits of the record, and one field of a copy. Envelopes of one submission can have different grounds. Before, one outsider's edge made all of them outsiders'.
- A grant names a filled mission for as long as each end *is in it or has left it*. No leaving or return changes that, so no edition can lag behind one. Its silence can then mean only a lost joining.
- A checkpoint says when grants are still being signed anew, as after an upgrade. Silence ends nothing meanwhile. That is permit-722's window.
- An order that its grant does not admit is never stored whole. It is refused. If it comes again once the relay has a checkpoint from after that refusal, with all its grants, the sender's edition is outdated or from a lost log. The relay then stores the header, and the sender hears *unknown* where it heard *accepted*. So there is no third ground, and nothing to leak.
- A header that no block explains waits for a comparison, and for a search of the edge's other branches. An order with its id is dated back to just before it (`deliver/twins.rs`).
- At one position, the whole order beats a header that was left out, in copies and merges. A summary lists such headers. We found this case by reading: a custodian that had missed the order took the backup's header, and every merge took the position for held.
- A header that was left out leaves a trace, which outlasts its receipt. A backup that sends the order on another branch then hears *unknown*. It heard *accepted*, though a recipient that has had the notice drops the order (truth-900). The trace is a fence on an id that is derived from the order's. So it stops nothing, and spreads and expires as fences do, also at relays on 0.6.0. It counts towards the edge's limit of cancellations.
- A piece is admitted under any mission that the grant names. If its order is blocked, or is only a header on an edge without branches, the piece is refused, and the sender calls the file *unknown*.

The outbox has no new state or flag.

## Options that were not taken

| option | why not |
| --- | --- |
| A third ground, *only for a notice*, with the body kept | Two custodians could then differ on a whole order, and the index has no room to say which ground one holds. As a header, it needs no rule of its own |
| Storing the header at the first submission, if the order is 5 s old | A late joiner's copy is old, and its custodian may be a checkpoint behind the sender. With the body gone, that would be a loss |
| Ranking every order by the lower bound of its queueing | An undated order on a new branch would pass the old branch's accepted mail |
| A print of the id in the index | An entry has its 32 bytes full, and sorted runs keep no headers in their indexes |
| Having the recipient take an order after its notice | The notice would be false, and 0.6.0's phones would still lose the order |
| Having each header bring a block, after a search | The header's acceptance would wait for two whole custodians, and a found order would still have to go first |
| Letting a sender's repeat replace a header | It would hear *accepted* of an order whose notice may have been read (truth-832) |

## Costs and remains

- A header without a block waits for one comparison. On an edge with branches the relay also reads that edge's waiting bundles once more, in each session that meets such a header. Neither was timed.
- A sender with a lost edition waits for one more checkpoint before its edge goes on.
- An outsider's grant from before a fill has 8 more bytes, by which its recipient shows even a late order with no mission.
- A record or a copy from 0.6.0 has no ground but *member*. Its order still goes by the time of the fill, and its header counts as left out unless it has a fence. Such a header is searched for on other branches, but is not replaced at its own position. The facts were never stored.

## Review

We upgraded one, two and three relays of a live network on 0.6.0, with senders near an old and near a new relay. Orders with files waited, from a member, a lead and an outsider. Meanwhile a mission was filled, the lead stepped down, members left and returned, and an upgraded relay was refilled from its peers. In all twelve courses every order and file came, and the leaver got only notices. The 15 upgrade tests that need 0.6.0 pass too.

Two things broke.

- **truth-901.** 0.6.0 called a former lead's header `not_member` by the grant's `not_led`. That guess went, so the same header was *cancelled* after the upgrade. A header that 0.6.0 took for a cancellation brought a fence, and the header waits for a comparison, which brings that. So one with no fence at all now counts as left out. That also holds once the sender leads again, which the old guess missed.
- **custody-902.** A header went out after any comparison that had heard two custodians, even if one had an empty disk. If the other had missed the order, and the third was away, the accepted order was lost to its notice. The comparison must now reach past the header's arrival. The edge then waits just as it would if that position were empty. Two custodians that seem intact still go on after 10 s.

A lone relay holds such a header, and its edge, until a second custodian answers or the order expires. It cannot rule the order out.

**custody-903** is what remains of 0.6.0's records, in both cases of the last item above. To count every old header as left out in the index would end one of them, but not in sorted runs, whose indexes name no mission, and peers on 0.6.0 would ignore the request.

The changed tests and checkers are as strict as before, or stricter. The simulator's new check of notices excuses an order that was once handed over, so it sees only the loss of one that never was.
