# The serving thread in the incident

In 0.7.0, [proofs](proofs-in-place-of-waits.md) replaced the wait that is called forced below, and [workers](workers.md) took over a part of the thread's work.

**The problem.** On six relays with a national share each, reconnect p99 was 43 to 68 s and every serving thread was saturated. We took the one for the cause of the other.

## Most of that tail is the faults'

At 0.4 of the size, with stores in memory and no thread over 90%, p99 was still 41 s. A third of the reconnects met two custodians out: south-0 is dead until second 54, north-0 has an old disk from second 21, and west-0 has no lease, so nobody pairs. That forces about 35 s at any speed.

On 15 relays with 100,000 phones, 230 of the slowest 250 had the same three custodians. north-0 had its lease at second 26.5, and south-1 hung at 30. A partition that north-0 had not merged by then was stuck until second 56.
It made about 90 whole a second, since a [busy relay](busy-threads.md) ran four merges at a time.

## Method, and what it cannot show

`harrowgate --scale 0.4 --relays-per-zone 3 --regions`, seed 7, with quick release builds, stores in memory and each serving thread held to 0.22 of a core. Each build ran once, on a host with a load of 60 to 130, and no history was checked.
Seconds are samples of the CPU clock, over all serving threads in the incident, of 109 to 117 in all.

## What each change gained

| change | figure | before | after |
| --- | --- | --- | --- |
| Merges wait in line. The end of each used to start a search of all partitions | `run_merges`, s | 7.9 | 3.6 |
| Troubled partitions are searched for at every fifth tick | `tick_sessions`, s | 8.2 | 3.8 |
| Replicas are found by a hash. It was in the same build, and has a part in those two | `Replicas::get`, s | 1.7 | 1.0 |
| A summary's edges are warmed 32 at a time | Asking and answering, s | 6.9 | 5.9 |
| A drain is planned at its first read, and a closed gate tries no edge | `plan_drain`, s | 0.71 | 0.72 |
| A restarted relay runs 192 merges at once, busy or not, and those without paired survivors first | From listening until nine tenths of 1,366 partitions are whole, s | 18.6 | 6.9 |

The fifth showed nothing here. It is meant for phones that go round their custodians: on six relays, west-0 spent 4.6% of its thread on those two steps while it could serve almost nobody. The last row's order and number were not timed apart.

Reconnect p99 was 23 s before, 3.4 s with the first three, 21 s with five (the driver lagged by 2.8 s) and 21 s with all. **So no gain in waiting is shown:** the threads stayed saturated.

## What holds it back

In the last run the slowest phones sat at an heir for 10 to 50 s without mail, and were served within seconds once they left. The same run's last 80 partitions became whole at under two a second.
We suspect the [window for bulk](thin-links.md), which takes two saturated threads' delay for a queue on the path, and which a mailbox's answer shares evenly with filling. That is not traced. The cure would be for an answer to a mark to say how long the mark waited.

Repair does not crowd phones out of the thread itself. It gets one window a turn for each link, as each drain does. Saturated, a relay spends about a quarter on drains, a fifth in socket calls, and 3 to 8% each on summaries, accepts and greetings.

In `bench/peers --trials large` the serving threads spend 21% in socket calls, 7% in TLS, 18% accepting, 13% handing over and 13% on receipts. No function has 3%, and these changes touch about 3%.
From 46 µs, 36 needs a fifth of everything, or half of all that lies above the [26 µs of sockets and disk](cache-misses-and-tempo.md#the-targets). We see no such change. Writing sockets on other threads would move that cost and not lower it, and the [fence](fence.md) needs them on one.

## A race that the simulator met

With the first five changes, seed 92 of `busy-slow-middle-link` had an accept of 1,141 ms, against a bound of 1 s. It was one of 300 seeds, and without them the worst was 972 ms. Both had a p99 of 345 or 346 ms.
No merge of a partition ran then: the changes had only shifted the seed's course. A forwarder had recalled 400 bundles from the slow custodian. The next one, short of a spare file in the simulator's tiny store, refused the first of that burst as *busy*.

We first guessed that the phones had run out of patience. Then we had the forwarder keep those refusals to itself and ask again, which gave 1,047 ms, since the repeats queued behind the burst.
Now a forwarded repeat needs only the room that a copy does, since the slow custodian is about to send one anyway.
