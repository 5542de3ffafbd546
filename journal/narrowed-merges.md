# A relay compares only where a peer can have something to give

## The problem

Every phone of a fleet reports to one server. With 400,000 contacts its empty reconnect took 2.6 to 4.8 s, and other phones at
its relay waited up to 0.8 s meanwhile. The Hello walked every edge for papers and receipts, the stream and the verdict walked them for bundles,
and the comparison sent each peer a summary of every edge that had ever had mail. The hub took that silence for a hang, and had
the other custodians begin the same work.

## The comparison

Only the last was built. The others fell on paper.

| option | verdict |
| --- | --- |
| Number a mailbox's changes, and keep a cursor for each peer | A wrong cursor loses a bundle. It holds for one pair of boots and one generation, so a restart needs the full walk. At 16,000 reports a second, nearly every edge has changed between two routine merges. And it misses what the *asker* has come to need, such as the times of a new branch |
| Digests of all that each heap of edges holds | A bundle would depend on a digest of ids that its sender chooses |
| Digests of receipts by serial | A receipt replaces an older one, so two places differ, and the older lies anywhere |
| Heaps alone: one is compared if a bundle waits in it | No list of edges, but 5,000 waiting reports would cost all 400,000 edges |
| **The peer names the edges on which it holds bundles, and digests find the receipts that differ** | **Chosen** |

A peer has only two things to give. Its bundles lie on edges that it can list, so no bundle depends on a digest or on any memory of an earlier merge.
Its receipts are dealt by edge into 4,096 heaps, each with a digest that follows from the index. So damage, a restart and an old disk need no rule.

The asker sends the digests, 64 KiB. If nothing waits and nothing differs, that one round trip is the comparison. Otherwise the answer has a *scope*,
and an ordinary merge follows on those edges alone. The scope is fixed, or live traffic would keep the two from ever agreeing.

Two things make the two answers one. What the peer says of its copy counts from the first: by the second it may have become whole, with bundles outside the scope.
And the scope names the copy's generation, so that a peer which has lost something in between does not answer in full.

It costs a second round trip between zones whenever anything waits. With over 16,384 waiting edges the scope is everything, as before.
Release 0.6.0 would answer a summary without edges with all that it has, so a pong says who narrows.

## The other walks

| walk | now |
| --- | --- |
| The stream, the verdict, a wake call, sorting, expiry | The set of edges that hold bundles |
| The Hello | The edges of the 32,768 highest numbers of papers, and of as many serials. A hub that has missed more is walked, which then costs less than what it is sent. An index of all 800,000 would take 30 MB |
| A lone survivor looked for branches, and gave up beyond 16,384 edges | The set of edges that may have forked |
| A clearance from a peer that lags by a revocation looked for an ended edge | A hub counts as having one |

Each is kept only from 8,192 edges on, so a phone pays a look-up in an empty map. The simulator sets that number to 1, 2 or 4 in two seeds of seven.

An edge also gets up to 32 bundles a turn where more than 64 wait, so that one receipt covers them.

## Receipts in memory

Each edge is assured 1,024 receipts, which for such a hub is 400 million. We first meant to divide the quota among the edges. But the eight that an edge keeps for good
are already more than the quota, so a phone that restarts often would have had its reports stopped. Now only receipts that free no bundle are held to that share.
A stolen hub can therefore make up eight an edge. Receipts for real bundles are proof that a restored recipient needs, and stay: 400,000 phones that each begin 100 runs
within their bundles' validity cost each custodian about 4 GB, by the size of an entry. To move those to the disk is not built.

## Figures

One run each, on 8 cores of a machine at a load of 180, where a relay at rest had turns of 50 ms. So only the hub's own reconnect shows anything. No change was timed alone.

| `bench/hub --phones 30000`, ms | before | after |
| --- | --- | --- |
| The hub's empty reconnect: median; longest of nine | 849; 1,346 | 14; 154 |
| Others' reconnect p99: at rest; while it redials; while a custodian restarts | 309; 483; 1,033 | 148; 230; 432 |
| It collects a report from each | 8,954 | 9,019 |
| Its order to all, until accepted | 7,803 | 8,462 |

A later run with 100,000 contacts, unchecked, on ten cores of a machine at a load of 200: an empty reconnect took 10 ms at the median and 20 at most. Others' p99 was 32 ms at rest, 24 while the hub redialled and 51 while a custodian restarted. Its order to all took 16 s. On `hub_alone 200000` the device's thread needs 105 µs a copy, with a flat profile, where 8 s for 400,000 leaves 20. It opens in 1.8 s.

Seven planted mistakes each fail a test in `tests/logic/hubs.rs`: naming no edge, digests that never differ, the second answer's coverage, a shelf that misses a bundle, a missed card, a Hello from before what is remembered, and a missed fork.
The third passed at first, since its test held the link back one step too late.

## Review

A second reader went through the narrowing, and found no lost bundle and no false *caught up*.

**A panic.** A relay that answers a filling peer sorts the edges by recipient. A scope comes from the wire, so it can name an edge that the relay has let go of, or never had, and the look-up ended the process.

**The flood of cancellations** kept 8,476,531 bytes against a bound of 8,388,608. One guess was a summary's memory, but no merge ran during it. Counted step by step:

| what | MB |
| --- | --- |
| The first burst of 2,048 inquiries, with their fences | 4.8 |
| Four ticks of an expiry pass, whose reads of the cancelled bundles wait for the stuck disks | 1.6 |
| The later inquiries, at their pace | 2.1 |

A pass used to spend four seconds on the 20,000 idle edges, and so could miss a flood of three. Now one begins every two seconds, as it always did without idle edges.
So the index only showed what a cancellation costs, and to slow the pass again would have hidden it. Inquiries are now boxed, as is the search that few of them have, and a read no longer has a set for its one id.
The same flood keeps 6,070,011 bytes. The two were not counted apart.

| tried | why it holds |
| --- | --- |
| A peer loses a named bundle between its answers (now a test) | Its generation has changed, so the second answer is empty and incomplete |
| A seat is lent or handed back in between (by reading) | A custodian that stays has a new generation. One that has left keeps its own and its mail, but the asker's merge is for the old version and no longer counts |
| Pairing and covering (by reading) | The outset is from before the first summary. The peer's word on the vacancy and on boots is from the turn in which it listed its edges |
| A peer of 0.6.0 (by reading) | Its pong lacks the field, so it gets the summary that it always got. It sends no digests, and so is told no scope |
| The indexes fall behind (by reading) | After the boot, a queue's bundles change in two places and its receipts in one. Each tells the indexes |
| A hub's clearance from a peer that lags is refused (by reading) | The asker repeats it after 250 ms, to the authority too. That costs only time |

## What is left

- An order to all is as slow as before, and a hub's process still reads every edge as it starts.
- A hub's own new card makes a relay list all its edges in one turn.
