# A release under a stale lease that was a late date

## The problem

In one overloaded run of 0.4.0 with 100,000 phones, the checker found three bundles handed to one phone at the same instant, 10.6 s after their relay
was cut from the authority. The driver lagged by up to 13 s, and the history was not kept. Either the fence had leaked, or [the driver's date](fleet-driver.md) was late.

## The trial

Three relays ran in a network namespace, with `tcpdump` on one relay's port as the judge. A stalling thief left 35 to 95 KB unsent in that relay's socket.
The relay was cut from the authority. A second later 50 phones called for three bundles of 4,000 bytes each, while the relay was stopped for a moment, so that the
answers came just after the starving began. That lasted until second 12.5. Except in the first row, ten more phones were online and were sent bundles then.

| starved | P4 breaches reported by 0.4.0 | now | most bytes captured on one phone's link after second 7 |
| --- | --- | --- | --- |
| The thread that plays the phones, by `ptrace` | 150, 150, 150 | 0, 0, 0 | 56 |
| The whole driver with its proxies, by SIGSTOP | 6, 61, 10 | 30, 10, 10, each said to be in doubt | 53 |
| The driver, at nice 19 on one core beside three busy loops | 0, 0, 0 | 0, 0, 0 | 6,870 |
| The relay, in the same way | 0, 0, 0 | 0, 0, 0 | 3,758 |

Each cell has three runs. In the last three rows 0.4.0 was starved 130 ms later, when most calls had moved to another relay, so only the first row compares the drivers.
One run on each side of the last row captured nothing, which I did not trace. The 6,870 bytes went, by their sizes and times, to the sender, for which there was no mail. No other link
got as much as one bundle after second 7. Where I looked, the thief's link was reset at second 6.2, when the lease was 7 s old.

A first run on one core, at idle priority, gave the very picture of the report: three phones with three bundles each, dated 14.2 s after the cut. The capture had them in second 1.

**So the fence held, and the date was wrong.** That the lost run had this cause is an inference from that likeness.

## What was wrong

**Dating began after the handshake.** That was right for TLS, where nothing comes before the phone has answered. But a relay now serves a Noise call at once, and its parcels
come in the same read as its answer. They got the time of that read, however late. Dating now begins when the socket connects. My first guess had been a starved watcher,
but a lagging phones' thread is enough.

Reading the code then found two dates that could be *early*, which is worse, and one more that could be late:

| flaw | mended by |
| --- | --- |
| A read has the kernel's stamp of its newest bytes. If older ones were lost and sent again, they came after that stamp: 50 ms in the test, and any time in principle | No stamp is used on a link that has had a packet out of order |
| Each date was moved to the wall clock by two readings, and came out early by any wait between them. Not seen in a run, and it has no test | The clocks' difference is read once a turn, and again unless that took under 20 µs. This saves two readings a frame |
| The watcher added the bytes read to the bytes waiting, so a read in between left its count short, and nothing made it look again. Not seen in a run | `TCP_INFO` counts all that has come, in one call, and says whether it came in order |

`TCP_INFO` takes 0.42 to 0.46 µs, where `FIONREAD` took 0.30 to 0.34. Asking at every read was the simple way to trust a stamp. Instead a read within 0.5 ms of its stamp takes its own time,
and one that the watcher has seen takes the watcher's word. Only a read between the two pays the call. The effect on a large run was not measured.
Dropping the stamp altogether would make dates up to 3 ms late, and a commit can follow a parcel almost that closely.

## What the driver cannot know

When the watcher is starved too, the kernel merges a later frame, such as the word that the relay is stale, into the waiting bytes, and the earlier stamp is gone.

| option | verdict |
| --- | --- |
| Date by the lower bound, or excuse such handovers | It would hide a breach in just the runs that provoke one |
| Capture packets in every run | Exact, but it needs root and costs something for each packet |
| A real-time priority for the watcher | It needs root, and does nothing for a stopped process or machine |
| Both bounds on each `handed` line | A cost for each frame |
| **A line for each span of over 10 ms in which the watcher did not look** | Chosen. Bytes are dated by the end of the first round that begins after they came, so a date that is later than that lies in such a span |

The checker's verdicts and limits are as they were. Such a run still fails, and the evidence says how early the bundle may have come. Repeat it with more cores, or with a capture.

## Suspects that were cleared, by reading

- **A cut applied late.** The proxy's threads take no part in it: a socket option makes the kernel drop packets, and the fault is recorded afterwards. A connection that still waits to be accepted
  hears on, but is made deaf before it is served, so its handshake cannot end.
- **A lease that waits in the proxy.** It does reach the relay after the cut. But its age counts from its nonce, which had to pass before the cut.
- **Retransmissions by the relay.** The fence counts unacknowledged bytes as still on the host, and resets their link.

A slow link's proxy is not cleared: it holds bytes while it is starved or the phone does not read, and they are dated when they reach the phone. The evidence says so for any phone on such a link.
