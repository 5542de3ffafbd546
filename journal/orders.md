# A mission is an address that the gate checks

Phones on 0.2.0, whose orders have a section below, [are now turned away](floor-at-0.6.md), and since 0.7.0 [a relay stores why it admitted an order](stored-grounds.md).

## The problem

In 0.2.0 `send --mission` turned a mission into names on the phone, and the gate knew only edges. hq leads ridge and harbour, so its edge to cy outlasts her move
from one to the other. On real processes she then collected both the order that had waited and one that hq queued afterwards, offline. A member whom hq had not heard of got nothing,
and nobody was told.

## What an envelope carries

| option | bytes in an order | why not, or why |
| --- | --- | --- |
| A grant for each mission | 0 | No new check, but a pair's mail would lose its single order |
| An id for each end's membership | 32 | The relay must still tie each id to its end, or a sender names somebody else's |
| **One tag for the mission** | 8, and 0 when abridged after another of that mission | The grant names both ends, so the gate derives both memberships |

The tag is an HMAC of the mission's name under the names key. So it needs no state, and a restored authority makes the same one. Four bytes would do against chance for a phone, but
a server in 1,200 missions would have two that collide with odds of 1 in 6,000 (arithmetic), and then leaving one would stop the other. The price is that a relay sees which edges share a mission, which
the graph of edges had nearly told it already.

## How a relay knows a membership

Two sources, since neither does alone. Revocations commit, but a list of all 40,000 memberships in them would be carried by every relay for good. Grants are partitioned, but spread with no
deadline. So revocations carry only *leavings* and returns (16 bytes a device, and 8 a mission), and a grant lists the tags that its edge takes.

- The list was first meant for the device's card. A server's card is fetched by each of its 40,000 peers, at every change, so it went on the grant.
- The list is checked only at admission. A check at each release looked safer, but a relay cannot tell a tag that was removed from one that it has yet to hear of. It would have to wait, and so
  block the edge; and a leaver's released reports would need an exception. Every stored order has passed the list once, so the gate asks only who has left since.
- The first contract required the sender to be a member. But 0.2.0 lets a dispatcher with explicit grants address a mission from outside, so a grant lists the recipient's missions, less those that the sender has left.

## A refusal that is never final

A final refusal would let one relay that has not heard of a return end an order. So `NOT_MEMBER` is retried, and the sender gives up only when its own signed grant agrees. It then submits the header alone.
If the order had once left the phone, some relay may have stored it, so its state is `unknown` until the receipt settles it.

## When the recipients are fixed

The outbox already knew one meaning of *current*: a checkpoint from after the queueing. That needs a second greeting about a second later, for every order. A greeting that is sent after the queueing and
answered under a fresh lease is as good, since `mission join` returns only when the custodians have the grants. On a new connection it costs nothing but the wait for the first answer; on an open one, a round trip.
Greetings for orders are 200 ms apart at least, because each has the relay look at all of the device's edges.

Everything that is queued behind an order waits with it, since any of its recipients may turn out to be a member. The cost: with the authority down for more than a lease, an order and all
behind it stay on the phone, where 0.2.0 had them accepted. Relays release nothing then either.

## Holds

A hold is a set of its own in the gate, and not a suspension, so that a roster never lifts what an operator ordered, nor the reverse. The gate looks at the hold before the mission: otherwise a bad
roster would turn waiting orders into notices, and correcting it would not bring them back. Mail that is queued for a held edge takes no position, so it costs no traffic and expires on the phone.
Only accepted mail is called `held`, so that the word always means custody.

## Orders from a phone on 0.2.0

"Hold until dawn" for ridge and "call me" for cy alone are the same bytes to a relay, if a 0.2.0 phone sealed them. Whatever stops the one stops the other.

| option | why not, or why |
| --- | --- |
| Turn such bundles into notices | It destroys mail by name, and orders for the mission that she has joined |
| Hold those that were queued before the leaving | An edge has one order, so all behind them waits until they expire. And an offline sender queues more after the leaving |
| Hold the edge until the sender has updated | Every move under a shared lead would cut the mover off from that lead, perhaps for good |
| **Say where it can happen, and how much waits** | Chosen. A preview comes early enough for `suspend --edge`, which is the hold, chosen by someone who knows what was sent |

Custodians count unexpired envelopes of versions 1 and 2 on the edges that stay open or reopen. With `--yes` the question goes out beside the entry, so the leaving does not wait for it.
What is still in such a phone's outbox nobody can count, so the edges are counted too.

## What the simulator showed

Two faults were planted, to see whether its checks bite. A fence that ignored the mission failed 21 of the 431 seeds that drew a leaving with bytes queued. A sender that added no joiners failed
none of 396 at first, because the check expected a copy only for someone who had joined 10 s before. It now goes by the relays' leases, and fails 1 of 431. That is still weak, so the device's own tests carry that rule.

The checkers first wanted each notice to name its order. A restored recipient cannot always do that, so an unnamed notice now stands for any undelivered order that a leaving can have stopped, and the check of
P5 still gives each gap a notice of its own.
