# The quickest custodian, and overload that costs only the backlog

[Why phones stayed at a slow relay](leaving-a-slow-relay.md) has the later changes to these rules.

## The problem

In [`bench/muster`](slow-machines-on-one.md), one relay on 0.08 of a core kept connected phones waiting for up to 56 s. At 1.5 times capacity, accepts had a p99 of 148 s.

## Method

Most figures here are from a small muster on 8 cores: 6 relays, 5,600 phones, zones 40 to 120 ms apart, and 1.27 million bundles in 15 s for each scene.
*Crawling* holds one relay to 0.05 of a core, and *overload* holds all to 0.18, where they need about 0.27. These runs stop early, so their histories were not checked.
The host took up to a third of the cores at times, and a throttle counts stolen time as used. Such runs were four or five times past capacity, which was useful by accident.

## Where requests queued

A turn gave 2 ms to reading phones and one read to each peer. Drains got a slice of 32,768 *steps*, but a bundle counts as a few steps and takes microseconds. So drains took nearly all of a turn.
Each bundle that leaves comes back as work: a receipt, and its copies at two peers. That work queues in the sockets, in front of live mail. The line for drains existed, but only a busy disk ever filled it.

| option | verdict |
| --- | --- |
| Separate links or priorities for live frames | A phone's receipts and submissions share one stream, and the queue would still grow |
| Count a bundle's true cost in steps | Steps also make a phone rest, and a slice of any size goes on feeding the queues |
| **Call drains only in a turn that has read and written everything, 512 records at a time** | Chosen. Each relay holds back its own drains, so the receipts that it sends its peers slow down too |

Drains still get every eighth turn, or senders that never pause would stop them. Callers without a pass do not count as other work, since anyone can be one.

Waiting had a cost of its own. A phone in line was woken at every tick, was told to stay four times a second, and pinged in between. In a line of over a second it is now told `is_behind` once a second, and only the line wakes it.
A visit to a peer's link now ends after 10 ms. On a starved thread one read took a second, in which no phone could even be dismissed.

## Who knows that a relay is slow

The crawling relay answered its phones' pings at once, while their mail lay unread in its peers' links. It cannot see the age of what it has not read, but each peer's ping lies there too.
So a pong says how late the asker is, and a relay believes what two co-custodians agree on. With one alone, a slow link would make both of its ends think that they are at fault.
The measure is in the logic, so it holds however the process spreads its work over threads. A busy link is pinged every 200 ms, and a quiet one as rarely as before.

| how phones are moved | verdict |
| --- | --- |
| Tell each phone the wait, and let it choose | It knows no other custodian's wait without dialling it, and phones on 0.6.0 gain nothing |
| A verdict of `busy` | The old relay streams on while the new one starts, so mail comes twice. A phone that only sends gets no verdict |
| **A dismissal as `busy`** | Chosen. It comes behind all that was written, and the slow relay spends nothing more on that phone. A phone that can reach no other is served at its fourth try |

Receipts that cross a dismissal are lost with the link, and their bundles come again. One seed of `storm` showed that, so a phone leaves the line only if it has been handed nothing.
A slow relay still dismisses those that have, unless they have a budget or wait for their own link.

## Swinging: two wrong guesses

**That a line's wait is the age of its oldest drain.** All 22 phones of the simulator's `storm` went to the next relay, and round again. In *overload* 2,067 reconnects had 1,777 dismissals.
An age does not fall when the last in line leaves. The wait is now the records in line over the line's pace. Only the last leave, and what has left counts against the others until their pongs show it.

**That twice the wait is margin enough.** On a starved host each relay's wait swung between 0.1 and 2 s. Whichever was worst sent all its phones on, and their greetings made the next one worst: 16,450 dismissals, and 186,000 bundles in 75 s.
A relay now tells the longest of its recent waits, and one with a line, or with waits of 0.3 s, must be eight times quicker. A like run then had 152 dismissals and 590,000 bundles.

## Forwarded mail

A forwarder went by the last two pongs, which a crawling peer does not send, and recalled mail once in 30 s for all peers together. That was also [custody-970](bugs/custody-970-slow-accept-beside-a-slow-link.md).
Now one late ping marks a peer as slow, until it has been quick for 5 s. Only senders that await an answer are asked to submit again, which makes a false alarm cheap.
In that bug's seed the longest accept fell from 1,104 to 645 ms.

## Placement

The first placement had four lanes, so a relay was in four triples. In a zone of three, two lanes coincided, and one triple had half of a relay's mail.
We tried every lane whose three arcs are within two of each other: 19 triples on about ten peers. A reach of three would give 37, but its 14 peers would leave repair no room under the limit of 16.
No single peer has less of a relay's mail than before: the nearest has 5 parts in 19. What shrinks is the share that waits when two relays are slow or down together. The gain was not measured under load.

**That was taken back.** `6bdcde6d` has the code. With it, `postern-sim --scene incident` had a reconnect of 44 s, for a bound of 2. Among nine relays every triple then has partitions, so the incident's three faults always meet on some, and a few of those waits are forced.
Spreading makes such mailboxes fewer, and likelier to exist. It should come back only with a figure for its gain, and once an heir fetches first what has one whole copy left.

A relay whose processor is behind for two minutes sheds a quarter of its load at a time. The rule for slow disks moves everything, but here a busy partition may be the cause, and would then empty one relay after another.

## Figures

Seconds: the p99, with the longest in brackets. Each row is one run with seed 9101, while the host took little.

| | accept | live delivery | reconnect | all caught up after |
| --- | --- | --- | --- | --- |
| *Overload*, before | 9.9 (17) | 8.9 (10) | 24 (27) | 30 |
| With the first form of all this | 0.50 (0.71) | 0.48 (0.65) | 16 (18) | 27 |
| *Crawling*, before | 3.5 (10) | 8.3 (14) | 0.46 (0.56) | 22 |
| With the first form | 2.0 (4.1) | 2.5 (5.4) | 0.53 (0.85) | 16 |

The later forms were only run while the host took much, with no run of the old code beside them, and the driver up to 3 s late in *crawling*.
In two such runs, *overload* had accept p99s of 4.3 and 3.5 s, and live delivery p99s of 4.1 and [68 s](bugs/custody-1020-live-mail-waits-in-deep-overload.md). Neither had caught all phones up after 75 s.
*Crawling* then began with that backlog, and its longest accepts took 13 and 12 s.

In the simulator's `starved-relay`, the longest accept of 12 seeds took 2.2 s, and the longest live delivery 1.7 s. No run shows what each change gains by itself.
