# A relay whose thread is behind

Since 0.7.0, a busy relay [sends phones on to a quicker custodian](quickest-custodian.md), where below they leave by themselves, and [workers](workers.md) do a part of its thread's work.

## The problem

The incident's reconnect p99 was 0.7 to 1.5 s on a quiet host and 24 s on a busy one. At three times its capacity a relay's goodput halved, and `status` said that all was well.

## Method, and what it cannot show

At a tenth of its size the incident has no tail (p99 81 ms). So it was played at half size, with each serving thread held to half a core by a cgroup of high weight, and the stores in memory.
It was cut off at second 34, only the phones that return by then had mail, and north-0 stayed down for 3 s more. Temporary log lines gave each kind of frame's share of the thread, and each slow request's stages.
For overload, three relays on 0.15 or 0.3 of a core each were offered 17,300 deliveries a second for 15 s. These runs stop early, so their histories were not checked.

**The host had a load of 20 to 240 on 32 cores.** Seconds with no fault in them had waits of up to 0.9 s. So trust the counts and shares below. The latencies are single runs, and show no gain for certain.

## Overload

Phones are read in turn, so under overload a ping waits seconds. After 0.2 s its phone dialled another relay, whose handshakes have a slice of their own and so looked quick. There it greeted and submitted everything again.

| option | verdict |
| --- | --- |
| Answer pings first | A ping lies behind its phone's submissions, and its pong says that those were read |
| Refuse submissions as `busy` | The relay pays for reading them, and `busy` sends a phone on. The uplink's window already slows a sender that is read late |
| Empty frames from the event loop | Needs nothing of phones, but several writes a second for each. The loop cannot know whether another custodian is idle |
| Always say "stay" | Keeps phones at one starved relay beside two idle ones |
| **`Answers.is_behind`, once a second, unless a co-custodian's pong says that it has slack** | Chosen. The death of an overloaded relay is then noticed after 2.5 to 5 s |

| | handshakes | accepts a second while offered |
| --- | --- | --- |
| 0.3 of a core, before | 9,478 | 3,400 to 3,900 |
| The same, after | 2 | 4,700 to 7,300 |
| 0.15 of a core, with receipts' tags, offered 5,800 | 0 | 3,500 to 4,300 |
| The same, offered 17,300, twice | 23 and 30 | 3,100 to 5,400, and 3,300 to 5,300 |
| The same, with only the word to stay switched off | 5,468 | 1,400 to 3,100 |

Ranges are over steps of 4 s. An earlier run of the first row, on a quieter host, accepted 4,200 to 5,600. Phones on 0.4.0 take the frame for progress, but keep their short patience.

## What the slowest wait for

| wait | how it showed | now |
| --- | --- | --- |
| A drain's window fell to 16 KiB whenever the link took 20 ms to empty, and the relay's own turn took that long | 3,169 bundles came evenly over 2.4 s, with 25 ms turns | The relay's delay is left out |
| A relay that catches up gave merges 35 to 45% of its thread, and drains 10% | The slowest phones were all at north-0, in the 6 s after its start | While turns take 3 ms, one merge runs in each lane. Its turns a second rose from about 55 to between 65 and 197, and it caught up as soon. Merges still took 20 to 39%, and no gain in latency is shown |
| A refused sender backed off for up to 4 s | Sends from before the outage's end took up to 1.1 s longer than they do now | The custodian calls it back. Refusals fell from 7,755 to 2,913 |
| It also went round its own custodians, which all forward to the same survivor | 7,780 handshakes for 2,721 reconnects | The survivor of a vacancy says `is_everywhere`. Later runs had 6,590 to 7,564 |
| Receipts' signatures took 15 to 30% | | Moved off the thread, by another change |

With the first and third alone, reconnect p99 went from 630 to 410 ms and the longest from 1.36 to 0.78 s. Later builds gave 2.7, 2.0, 1.4 and 0.46 s, at loads of 130 to 240.

**Accept p99 is still the outage.** A sixth of the partitions have one custodian while north-0 starts. Those sends now end within about 0.4 s of its return, and only a quicker start shortens that.

## Pings

| option | verdict |
| --- | --- |
| Half as many | One constant, but a hang is found twice as late |
| Prove a position by some other frame | Only a pong that names the bundle tells two copies of a process apart, so those pings stay |
| **A ping orders twelve *beats*** | Chosen |

With 400 phones and 500 sends a second, relays read 482 and 486 pings a second in place of 1,040 and 1,046. The beats are writes still, so about half of those socket calls are saved. Relays' CPU was 0.43 cores with beats, and 0.40 and 0.44 without: no gain is shown.
In the simulator's `hang`, live delivery's p99 rose from 578 to 711 ms, and the worst from 1.38 to 1.72 s. Beats were then brought 70 ms forward. That gave 644 ms and 1.70 s, which is their price.

## A custodian that turns slow

In [custody-39](bugs/custody-39-slow-link-at-peak.md) a forwarder needs 0.7 s and two pings to see the lag, and what it has forwarded by then pays for it twice. To keep those bundles would cost memory on every send.
The senders have them, so the forwarder now sends `Resubmit`, at most every 30 s. Over 48 seeds the worst accept took 824 ms and the p99 352. Before, 2 of 24 seeds passed 1 s, and the p99 was 628 ms.

## A slow disk is not a hung one

[custody-71](bugs/custody-71-slow-disk-taken-for-hung.md) asked for a read's time to count from when a thread takes it up, which every kind of disk would have had to report. Threads take reads in order, so the oldest has been taken up.
Its time now counts from when it became the oldest. A read that hangs while cached ones pass it is still found.

## Wrong guesses, and what is left

- **That senders' redials were most of the load while two custodians are out.** I reckoned 40,000. Few phones send most bundles, and it was about a thousand.
- **That the door needed a longer slice after a long turn** ("Give callers a longer slice after a long turn"). One run had phones wait 3 s to be let in at the lone survivor, whose turns took 40 ms. Once handshakes had left the thread, runs with and without it could not be told apart, so it was taken out.
- When a peer returns and is slow to answer merges, every caught-up phone of their partitions is compared again at once: 140 to 350 on one relay. Spreading those out was not tried.
- A visit to a peer's link is never cut short, so on a starved thread one turn can still make peers take the relay for silent.
