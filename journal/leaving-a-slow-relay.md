# Why phones stayed at a slow relay

## The problem

With [the quickest custodian](quickest-custodian.md), `bench/muster slow` still had a reconnect p99 of 10 to 17 s, nearly all of it at the slowest relay.

## Method

Small musters of 12 to 20 s on ten cores, beside much other work. With three or six relays, each had the benchmark's own load and throttle. With nine, each had 0.4 or 0.45 of that load and about half of that speed, which is harder on waits.
Relays logged their estimates four times a second. Each figure is one run, and only those called *checked* had their history checked.

## Causes

The slow relay spent its 0.12 of a core on its peers' receipts and comparisons, on live mail and on greetings. No function had a fifth of it. Its line got 2,000 to 4,000 records a second, where a healthy relay's gets 45,000.

| cause | change |
| --- | --- |
| What had been sent on counted against the peers **at the slow relay's own pace**. So some 85 phones had to stay in a line that hardly moved | Each relay tells what a record adds to its own line |
| Only the last eight in line were asked, and only those that had been handed nothing | All are asked whose mail has stood still for the time of a move |
| A phone that was sent on took the quickest connect. All went to one peer, and from there back to the slow relay | The dismissal names the custodian, by its wait and its distance |
| With an empty line the wait counted as none, though a drain takes a dozen turns or more, and each took 35 ms | The estimate counts the turns, and those that pass the line by. It is made before the mailbox is read or compared |
| A window that took three long turns to leave passed for a slow link, and shrank to 16 KiB. This was read from the code | It gets four turns |

## Figures

| relays | code | reconnect p99 (longest), s |
| --- | --- | --- |
| 6 | Before, two seeds | 13.8 (16.3); 12.6 (14.3) |
| 6 | The first three changes, and eight turns for a drain. The driver was behind, and had 4.9 s of the tail's 6.7 | 5.7 (11.4) |
| 3 | The same. Both peers were past their capacity, with lines of up to 3 s | 5.1 (8.2) |
| 9 | The same, with all missions in one lane | 1.2 (2.1) |
| 9 | With the passed turns counted. CPU was 6% dearer in that run, and both peers were past their capacity | 2.8 (5.1) |
| 9 | With the window's four turns, and missions in all lanes | **0.87** (1.8) |
| 9 | All changes, three new seeds, checked. The driver was behind, and had four fifths or more of the tail's time. The relays had 0.3 to 0.6 s | 2.5 (5.9); 3.4 (12); 1.4 (4.8) |

So the first three changes were not timed apart, nor the window from the lanes.

| three relays, p99 (longest), s | accept | live delivery | reconnect |
| --- | --- | --- | --- |
| *Crawling*, without the window's change | 1.1 (1.9) | 0.92 (2.4) | 0.63 (1.5) |
| *Overload*, the same | 0.34 (0.65) | 0.39 (10.8) | 14 (15) |
| *Crawling*, all changes, checked | 1.0 (1.9) | 0.87 (2.4) | 0.96 (1.3) |
| *Overload*, the same | 0.36 (0.53) | 0.39 (8.0) | 9.3 (11) |

**What remains is the peers' capacity.** A healthy serving thread used 0.26 of its 0.3, and could take about 1.4 times its own load. A slow relay's nearest two peers get a quarter more in the benchmark, and half more where they share all its mail.
That is so with up to 256 missions, which all fall into the first lane. For the rows with all lanes, we built a placement that takes the lane from the sum of a partition's digits in base 4. It is not kept, since the benchmark has 1,200 missions.

## At full size

`bench/muster slow`, on 32 cores, with the data in memory. Every history passed. The changes were not timed apart at this size.

| build | seed | reconnect p99, s | longest | in turn with it, 0.6.0's p99 |
| --- | --- | --- | --- | --- |
| Before these changes, with the wider placement | 7301 | 9.6, 11.4, 16.8 | Up to 40 | 206, 90, 89 |
| `ba24d4f7` | 81301 | 0.59, 0.59 | 4.4, 5.3 | Not run |
| `0012d5bd`, on a noisy host but for the last run | 91526 | 0.82, 0.71, 0.66 | 7.3, 6.7, 4.6 | 150, 105, 135 |

## Wrong guesses

- **That phones took the slow relay for a slow link, and set a credit.** About one link in a hundred had a limit at its verdict while the muster ran, so the phone's rule is unchanged.
- **That the pace should be of the last 0.4 s.** When all phones asked for a verdict at once, two lines of 3 s looked like 6 and 9 s, and each relay sent phones to the other. A longer line now has a longer memory.
- **That a starved relay's window for copies shrank.** In seed 11 of the simulator's `starved-relay` an accept took 3.1 s, and no phone was sent on. Allowing the window for the relay's own turns (`cfe22483`) changed nothing, nor did counting the time between two turns that read everything.
  The copies lay in the relay's own sockets, where no peer sees them. A relay with long turns now also goes by its own pings. That seed passes, and the longest accept of 30 new ones took 2.6 s.

## From a run on separate machines

Neither of these changes has been timed.

- When every phone asked for a verdict at once, relays dismissed up to 33,000 phones with empty mailboxes. A relay that had been slow for half a second went on evicting for 2 s or more. Now only newcomers are turned away for that long.
- A phone whose mailbox had moved had its call refused, and waited among strangers. If its other former custodians were silent, it asked the way after 3 s. It now does so after 0.5 s.
