# Where the national tail came from

## The problem

[With 400,000 phones](national-on-machines.md) the incident's reconnect p99 was 21 s, and 23 s with every relay healthy. The report could not say why, and the logs are gone.
So the driver now keeps each step of a slow reconnect. What follows is from smaller runs. That these causes made the large run's figures is an inference.

## A driver's thread that fell behind never caught up

`national` with 16,000 phones, 15 relays, 600,000 bundles waiting and regions 40 to 120 ms apart ran on one machine, beside builds, with eight threads of phones.

| reconnect p99, s | incident | all come online | a zone dies, and all redial |
| --- | --- | --- | --- |
| Before | 6.0 | 1.1 | **111** |
| Alarms and tasks wait for earlier frames | 1.6; 0.51 | 0.10 | 0.17 |

Each figure is one run. The machine's load differed, and the later two left out `steady`. The 111 s had a median of 85 ms, and 98% of the tail's time was in one thread.
A turn read sockets for 2 ms, and then rang up to 128 alarms. Phones timed out on answers that lay unread, and dialled again, which left reading an ever smaller part. A real phone has a processor of its own.
Now a late thread shows as `driver_lag`. No test covers this, since it would have to starve a thread and time it.

The driver's profile is flat: no function has 4%.

## A quarter of the fleet on separate machines

At `df3368fa`, with 100,000 phones, 15 relays and drivers that kept up, the three figures were 6.7, 0.34 and 0.47 s.
Of the incident's slowest 250, 231 had their custodians on record, and 230 had the same three. One was back on an old disk at second 25, one had no lease and so had never paired, and the third hung at second 30.
The first had not merged those partitions by then. From there the promises force the wait, so the cure is a quicker refill.

We weighed letting a relay without a lease pair, by hearing of the vacancy from its peer. It would then also have to hear that the vacancy's end is in effect, or refuse the returned relay's copies for as long as it is cut off.
That needs a checkpoint taken from a peer, which the model does not cover. It is not built.

## The phone's own delays

| path | cost | now |
| --- | --- | --- |
| A serving relay counted as a late hello, though it had said that it was stale. So a hung rival got a second | `silent-and-stale`, 100 seeds: p99 1,770 ms | 816 ms. Only silence, *busy* and *no second zone* slow the race, since they may mean overload |
| A handshake in an overload was remembered as the link's speed | After one of 3 s, a dead home had no rival for 5 s | Any later pong corrects it |
| A phone left a relay that was not whole for a stale one, and came back ever more rarely | Up to 12 s after the first was whole | It goes only if it has something to send |
| After one ignored call a phone kept to TLS for five minutes, and so was a stranger at every custodian | Strangers get 100 handshakes a second. In the quarter's incident 600 waited at a relay, which is 6 s for a phone at a thief's address, and would be 24 s at full size | An unanswered TLS hello gets a call as its rival, and an answered call ends the detour |

Only the first was timed. The others' costs follow from the constants, and each has a test that failed before. Where calls are blocked and the home hangs, the last change can cost one second.

## Wrong guesses

| guess | what we found |
| --- | --- |
| The 707,298 `redirected` were phones backing off | The count took in joins and thieves. Honest phones had 74 in the quarter's incident. In `silent-and-moved` the worst reconnect takes 0.87 s |
| Hubs | The traced tails had other causes. A hub at full size is not measured |

## Left open

- When the zone died, accept p99 was 2.4 s, all in the first 11 s and nearly all at that zone's phones. In `silent-zone` the worst is 0.6 s. The workload kills the zone just after all phones have asked for a verdict at once.
  A relay that has said that it is behind gets 2.5 s before a ping and 2.5 s after, and a slow pong triples into patience. Either would fit; neither is traced.
- A phone that only listens finds a silent death at its next ping, so live delivery can take 10 s.
- Grants took 12 s to reach 100,000 phones, for a target of 10.
