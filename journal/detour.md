# Reaching the authority through a peer

## The problem

In the incident, the slowest phones waited at relays that had all their mail and no lease. Those relays were cut from the authority, and still talked to peers that were not.
With six relays the cut one was also the fourth of six, so the revocation waited for the cut to end. A trial in the simulator gave 29.6 s for the longest reconnect, and 40 s for the revocation.

## What is carried

| option | why, or why not |
| --- | --- |
| A peer passes on its own lease | A lease answers one relay's nonce. The authority must also know every holder, or a commit would not wait for it |
| Lease frames as peer requests | The peer would read and could forge confirmations and hand-backs. A peer link can also have 24 MiB queued |
| **TLS from the relay to the leader, inside a TLS link of its own to the peer** | Chosen. The network was hostile already, so no rule changes, and the authority has no new code |

The outer link costs a round trip, and shows the carrier who calls. Its logic sees one frame, a node's key, and looks the address up in its own placement. The reactor then joins the two sockets, and stops reading one while 256 KiB wait for the other.
A carrier needs no lease: after a power cut nobody has one until the leader has heard every relay.

## When it is taken

A lease is about 1 s old when its link falls silent, and the relay leaves that link after 2.5 s. Three direct attempts of 1.2 s, and then a detour of four or five round trips, would pass the 7 s at which the gate closes.

So the direct attempts go on as they did, and *spare* links race them. A spare is dialled 0.7 s before the lease link would be given up. It takes over only from a direct link that has not opened in 0.5 s, so a leader that is merely slow causes no detour.
Nothing is said on a spare before that, since the leader keeps one link for each boot. The same mechanism leads back: on a detour, a direct spare is tried every 2 s.

Two designs were dropped on paper:

- Spares to all three nodes, always. A relay that meets one dead node would then take a detour to a live one. Now the nodes take turns only once the relay is on a detour already.
- A spare that takes over from any link that has not opened. A follower's hint leads to a new detour, which a spare to another follower would beat for ever.

| simulated, with round trips of 40 to 120 ms, 24 seeds | |
| --- | --- |
| The oldest lease of four cut relays, also when a carrier or the leader dies | 4.1 s |
| The first lease after a start | 2.2 s, at worst 2.9 |
| The incident on six relays: the longest reconnect; the revocation | 1.1 s; 9.9 s |

When the leader died under a detour, a relay once took 8.9 s to find the next: it went through five carriers, of which three were cut too, and a third of its tries met the dead node.
Now one try in three goes through the carrier that has last worked. After a silence it goes to the next node, and after a node's answer to the same one. In 36 seeds the oldest lease was then 5.5 s. A first version, which always went on to the next node, had 6.5 s in 72.

In an outage of the authority itself, each relay dials twelve spares in vain, and then one a second.

## A relay with no path at all

The gate is only tested by a relay that is truly stale, and the product has no switch for that.

- The proxies of the driver and the scenes see the protocol's name in the ClientHello, and drop those connections. So all that such a relay dials now passes a proxy.
- A firewall cannot match that name, whose offset varies. But a lease's socket has `SO_PRIORITY` 6, which also puts it first in a queue with bands, and `bench/machines` drops by that.

## What is left

A relay on an empty disk knows no peer, so it has no detour until it has had a placement.
