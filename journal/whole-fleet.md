# One order reaches the whole fleet

[One kind of membership](filled-missions.md) has since replaced the filled mission that logs nothing, and since 0.7.0 [its members may write to its leads](hubs-in-parts.md).

## The problem

An order had at most 1,000 recipients, so one to a fleet of 40,000 was refused. A mission of all devices would also have had to be kept up by hand, and no mission's key could have stopped its own stolen phone, which is then "in another mission too".

## The mission

| option | why, or why not |
| --- | --- |
| Log a membership for each device | Every card is signed again. Each place that goes by a device's missions is wrong until it is given an exception: scopes, renewals, syncs, and who is a leaver |
| **Keep only leads on record, and work the others out from the roster** | Chosen. Only permits, a grant's tags and the lists must learn of them. A leaver is out in the revocation of her leaving |

- **Only a lead's grants name the mission.** Otherwise any member with an edge to a neighbour could give her the fleet's orders, and every grant in the network would be signed again.
- **A mission's key can stop a lead's phone, but not replace it.** The new invite would reach the fleet.
- **The edges are tended from the members' ends.** From the lead's, one entry would make them all. A look at a lead starts a sweep of all devices instead.
- We first told an announcing edge from an ordinary one by its lack of a way back. Two leads have one, as a test showed.

`bench/announce mission`, on 3 relays. One run each, on 12 shared cores at a load of about 150. In brackets is the longest wait for `status`.

| seconds | 40,000 | 400,000 |
| --- | --- | --- |
| The first lead joins | 1.9 (0.25) | 16.5 (0.27) |
| A device is added, or leaves | 0.1 | 0.1 |
| A roster with 1% changed | 0.9 (0.14) | 6.1 (0.18) |
| The lead moves between other missions | 0.5 (0.22) | 3.5 (1.6) |
| The lead leaves | 3.3 (0.33) | 70 (4.1) |
| She returns; her phone is replaced | 4.0 (0.51); 2.2 (0.53) | Not reached |

At 400,000 the leaving's answer was that of a repeat, with no edge counted, and the benchmark stopped there. `Difference` takes all of one device's edges in one step, and they go into one revocation. [A later entry](national-fleet.md) ends that.

## The order

The submitter looks at every edge with an unaccepted position in every poll, so it must never have a whole fleet's. The copies therefore stay in their lines, where they were durable and in order already, and 2,000 are placed at a time as relays accept.

| option | why, or why not |
| --- | --- |
| Only raise the limit | One transaction seals everything on one core, and each poll and each wait reads every copy. Not built |
| Store the audience as one list, and make each copy at its step | Fewer writes. But cancelling, expiry, listing and a restore would each need a second path. Not built |
| **Put off the routine pass over the lines** | Chosen. Every start comes to that pass by itself, so nothing new is stored. The simulator gives a third of its phones a step of one |

Relays took 500 cancellations a second from a sender. Each edge now has one a minute besides, which only operators can multiply.

`bench/announce order`, one run each. The machine was too busy for more, or for timing each change alone. The desk's commands at 40,000 ran under a profiler.

| seconds | 10,000, 3 relays, load 150 | 40,000, 6 relays, load 80 or more | aim at 40,000 |
| --- | --- | --- | --- |
| From a store in memory: accepted; on 99% of the connected | 2.3; 2.3 | 6.8; 6.5 | 3; 4 |
| Others' accept p99, and as usual | 0.52; 0.04 | 1.1; 0.52 | Twice |
| `postern send`, twice | 2.9; 2.5 | 11.3; 11.2 | 3 |
| `postern cancel` | 1.5 | 7.3 | 1.5, to make 400,000 in 15 |

## On a quiet machine

`bench/announce order` at `0b25a8f8`, with nine relays on 32 idle cores and one disk. The load had hidden less than we hoped.

| | 40,000, three runs | 400,000, one run | aim |
| --- | --- | --- | --- |
| From a store in memory: accepted, s | 3.0, 2.4, 2.4 | 21.3 | 3; 15 |
| On 99% of the connected, s | 2.9, 2.3, 2.3 | 21.1 | 4 |
| Others' accept p99, ms, where 7 to 8 is usual | 22, 20, 19 | 51 | Twice |
| `postern send`, twice in each run, s | 3.2 to 3.9 | Not reached in 400 s, with the set-up | 3; 15 |
| `postern cancel`, s | 2.5, 2.5, 2.1 | Nor that | 1.5; 15 |
| A new desk learns its members, s | 6.9, 6.7, 5.4 | Nor that | |

At 100,000, on a busy machine, `send` spent 80 µs a copy outside its sealing threads, and the aim leaves 37. Placing took 17, submitting 14, commits and merges 17, answers 9, opening the store 9 and queueing 6.
`cancel` spent 57. No one of them is enough, so the aim needs a copy that is not four records.
Half of the learning is signatures. We wrote their check on several threads and dropped it untimed: a frame has only 64 papers, and a desk learns once.

The same trial by hand showed that `send --mission --attach` sat out its timeout for a member who had not joined. Files had a wait of their own, without the order's rule. Both now use `Awaiting`.

## What is left

We had expected the sealing to bound an order. The curves take about a seventh of the desk's 10 s of CPU. The rest is a flat profile on one thread: SQLite's B-trees, and look-ups by name.
[Blocks](device-blocks.md) are what came of that.
