# A repeat says what it repeats

## The problem

A standby repeated an order under its idempotency key. No copy of a store could know that it was repeating, so relays kept a note of each attempt: its time, and a
sketch of its recipients. Every limit of those notes was a bug:

| limit | what it did |
| --- | --- |
| 8,000 notes a device | An older repeat counted as new, and went though it was withheld (truth-102). An adopter's ordinary load was 8,400 |
| A Bloom filter of 256 bytes | A cancellation listed 8 of 20 strangers (truth-131) |
| Only the first attempt's recipients | After a second takeover, a cancellation missed someone who had only the first repeat |
| Two whole custodians to rule a note out | A keyed order waited for a dead relay (phone-141) |

Three more rules guessed at attempts under another id, from rivals' receipts and earlier phones.

## Options

| option | verdict |
| --- | --- |
| Notes on the relays' disks, and an exact difference of sets | Mends two of the four, and keeps the round trip. On paper |
| A ticket that binds each copy to one grant for good | Needs a second set of rules for placing, and refuses a name whose grant the server has not heard of. On paper |
| **A ticket that holds what a backup would** | Chosen. It has the id, the dates, and for each name the grant in force or the last dead one. The rules for restored senders then apply unchanged |

The payload's key comes from the device's secret and the ticket's terms. Sealing again and comparing the id therefore checks the terms, the payload and the device at once, with no MAC.

## What was easy to miss

- **A stale directory.** A standby that had not heard of a member took him for a leaver, and would have blocked the primary's copy. So a ticket's order waits for a greeting, like any order.
- **Close times.** Relays hand branches over by their close times, and repeats then came in turns with the originals, with a `branched` notice each. Another copy's ticket claims none.
- **A repeat behind something newer.** The simulator, once it drew standbys, found it unmarked in 20 of 4,275 seeds. Where the newer bundle is under 2 s newer, the repeat now signs an earlier
  time, by up to 2.003 s, and every question about a ticket reaches back by that much. Signing still earlier, for a newer bundle that was queued without the time, would let another copy's
  question miss a clearance. That repeat ends as *unknown* instead.
- **A wrong first try** sent that repeat's header alone. The recipient called it cancelled, and dropped the whole copy from a later standby: 6 of 4,000 seeds.
- **A table's letter.** The first version used the key `\x01`, which the SQLite store keeps for its batches. Only a test with a file showed it.

## Servers on 0.4.0

They still ask for notes. Any answer would mean "this is new", and silence would show as `no_second_zone`. So the relay dismisses such a link with `update_needed`. That also holds up the
server's reports, which relays keep. What 0.4.0 stored of keyed bundles stays in doubt: custodians must vouch for all time, and one that had no answer yet is dated 30 days before its expiry.

## Takeovers and clones

Two takeovers looked like a clone, since each standby says `forgot`, and the authority counted those. Exempting devices with failover would have hidden a real copy. A store now numbers
its takeovers. A copy of the last standby gives the next number, and a copy that does not descend from it repeats one. Only a process's first lapse is a takeover, so a running server that is
overtaken twice still raises the alarm. A server of one-shot commands whose thief never says `forgot` does not.

### One lapse that comes in parts

[The independent check](independent-check-0.5.md) saw `device_cloned` after two of six takeovers, each with its `restored` notice in two parts. `44af0bf0` had let a takeover last until the first verdict.
That was too short, though no worse than before. The trial's record was gone, so these come from reading, and each then failed a test in `rules/lapses.rs`:

| more reminders come | the device said |
| --- | --- |
| After a verdict of *delayed*, from a relay that could not compare. Both failing takeovers fell in such a fault | `forgot` with 1, then with 0 for each further link |
| After *caught up*, from the third custodian. A relay that is cut off hands over bundles that only it has, and alone gets their receipts | 1, then 0 |
| After the standby was stopped to be copied | 1, then 2, which its copy would repeat |
| To a restored phone without failover, on a second link | 0 each time |

| option | verdict |
| --- | --- |
| End a takeover only at *caught up* | Mends the first row alone |
| Put the signer's count of lapses in each receipt | Exact between honest copies, but 0.4.0 cannot read such a receipt, and a thief's client would sign 0 |
| Count again only past a bundle that this copy has collected, and that is newer than the last lapse | Never a false alarm. But a silent thief who takes all the mail would never raise one either |
| **Store the lapse. It lasts until *caught up*, and once more until *caught up* for the third custodian** | Chosen. It is forgotten after a day, as relays forget it |

Two copies of a phone still raise the alarm at their second turn, since each tells of its own first lapse. The price: a copy that never says `forgot` is found at its third turn, where it was the second.
And within a day of a takeover the next is not told, so two copies of that standby are found only by taking the mailbox from each other three times.
A standby that is copied before it has had any reminder is still an earlier copy, so the manual now says to wait for *caught up*.

## Behind another copy's undated bundle

The simulator found a repeat unmarked behind a newer bundle, once in some 60,000 seeds. One standby had queued that bundle between two reboots, so its header had only the earliest time. A second standby sent the repeat, and knew nothing of it.

| design | verdict |
| --- | --- |
| The first standby leaves a mark when it gives the repeat up | It may die before it has tried the repeat |
| An undated bundle signs its latest time | A backup that holds it would send it again as the newest |
| The recipient marks a repeat that is older than its own receipt of the undated bundle | After a night offline, it would mark the second standby's new orders too |
| **The same, but by the bundle's turn,** which is its arrival at the relays | Built. The time of receipt counts only if the relay had no second branch yet |

A repeat that was prepared between the queueing and that time is marked though it is newer. Nothing in the bytes tells those two cases apart.

## A standby that knows less than its ticket

Two seeds had one cause. A standby's first relay lagged, so its directory was older than the one that the ticket was made from. In 930018681 it took a new member for a leaver. In 930012908 it placed the copy on a grant that the ticket calls dead, called it *withheld*, and a second standby then sent it on the next grant.
Waiting for any relay's greeting had seemed enough. Now, where its directory contradicts the ticket, a standby waits for a checkpoint from after the ticket was made. Tickets that agree with it do not wait.
