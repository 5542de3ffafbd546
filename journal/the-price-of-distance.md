# The price of distance

## The problem

On separate machines, a phone 120 ms from its relay waited 0.9 s for 550 bundles, [which was not explained](where-the-time-goes.md#the-quarter-again).
At full size, 1,931 of the muster's 2,404 slowest phones on the drivers that kept up had been sent on as `busy`, and so had 556 of the incident's 820.
In the muster, most went to a zone 80 or 120 ms away, often by way of the other zone. Of the 441 that went from north to west, the median was dismissed after 0.1 s, and took 1.3 s.

## The round trips are TCP's

`postern recv` collected 550 bundles of 206 bytes, or 151 KB, through `postern-radio` at 200 Mbit/s, with BBR. A bare socket then fetched as many bytes. Each figure is from two runs or more.

| round trip; first window | `recv`, with its start and its store | a bare socket |
| --- | --- | --- |
| 80 ms; 10 packets | 0.67 to 0.71 s | 0.48 s |
| 120 ms; 10 | 0.98 s | 0.72 s |
| 80 ms; 32 | 0.56 to 0.59 s | 0.36 s |
| 120 ms; 32 | 0.78 s | 0.53 s |

At 120 ms and 10 packets, the mail's packets took 0.52 s from the first to the last. By its total, the bare socket's took 0.49 s. So the phone's credit and the relay's window, which we had suspected, cost a third of a round trip at most.
No socket option widens the first window. `initcwnd 32` on the relay's route does, and saves 0.2 s at 120 ms.

## What a move costs

A relay took every move for 0.3 s, and chose between two custodians by two round trips. A long mailbox needs about eight: 0.3 s at 40 ms, but a second at 120.

These runs are `bench/muster` at 0.03 of the size, on six relays and ten cores of a busy host. No history was checked. The driver's distance has no slow start, so we added one for them: a far link's first *n* bytes take 1.2 × log₂(*n* / 12 KB) round trips more.

| option | |
| --- | --- |
| Every move must repay all its round trips | Worse: a p99 of 1.0 s for 0.88, and with a starved driver 1.6 for 0.42. A relay's estimate of its own line is too low, so phones that stayed for an expected 0.64 s waited over a second |
| **The nearest other zone costs 0.3 s as before, and a further one must also repay the difference. A phone tells its connect from 38 ms on, where that was 200, so the second relay knows that it is far** | Chosen |

Two runs of one build differed by more than two rules did. So the relays changed between the old rule and the new every 5 s of one run, and we counted the slowest 1% by when they were due. The two parts of the new rule were not timed apart.

| slow relays, in cores a thread | the driver's lag, p99 | the slowest 1%: old; new | of those, over 1 s |
| --- | --- | --- | --- |
| One in the north, 0.12 | 46 ms | 53; 34 | 51; 17 |
| One in the west, 0.12 | 65 ms | 63; 13 | 63; 13 |
| Both in the west, 0.12 | 78 ms | 40; 25 | 40; 25 |
| One in each zone, 0.15 | 18 ms | 50; 32 | 2; 0 |
| One in each zone, 0.14 | 51 ms | 42; 35 | 20; 19 |
| One in each zone, 0.10 to 0.13 | 83 ms | 5; 8, and the rest in the last seconds | All |
| One in each zone, 0.14, on a host that was far busier | 283 ms | 9; 23, and the rest in the last seconds | All |
| Four, 0.11 to 0.13, on that host | 516 ms | 16; 71 | All |

So it helps where one relay is slow, and gains nothing where all three custodians are. In the last three runs the fleet was past its capacity, and more of the slowest were due under the new rule. Their waits of 3 to 50 s span several changes of the rule, so we cannot say whether it did harm.

## Tried, and not kept

- **A relay sends nobody on while the third custodian is down.** The second needs it for each accept and verdict anyway. At full size a relay that was refilling an old disk dismissed its phones three times each, and its one peer then waited 1.7 s for it. That was a fifth of the incident's tail.
  But in `--scene starved-relay` with a hung third relay, the rule took the accept p99 from 8.6 to 27 s. To shed phones does help when they are the load. The next try should keep them only if their own frames are read promptly, and it is the peers that wait.
- **A phone forgets its patience once it has been idle.** A zone's death is noticed late, probably because the benchmark asks every phone for a verdict just before it. Phones then have 2.5 s of patience, or three times a long silence.
  With the west paused after such a rush, one machine had the cluster's accept p99, 2.3 s. To end the word to stay after 1.25 s gave 2.2 s, and to forget a long silence as well gave 2.7. That is one run each, and the later two had a busier host.
