# A hundred thousand phones on one machine

## Problem

With 0.4.0, one of three runs at a quarter of a national fleet never ended: the machine had 490,000 sockets. We had to know whether that was the product or the driver, before paying for many machines.

`national` is the incident with ten times the counts, three hubs, a relay that hangs, and then the loss of a zone while every phone redials. All runs here shared 32 cores with builds, at a load of 90 to 210. Each ran once, and no history was checked.

| run | incident: reconnect p99 | all come online | a zone dies |
| --- | --- | --- | --- |
| 40,000 phones, 9 relays, 1 million waiting | 0.38 s | 0.06 s | 0.64 s |
| 100,000, 15 relays, 5 million | No report | Settled 54 s late | **Never settled** |
| The same, with the driver mended | 10.7 s | 71 s | 110 s |
| The same with nothing waiting, and ahead of the builds | Left out | 0.009 s | 1.4 s |
| 40,000, 2 million waiting, six relays on **one** core | Left out | 74 s | 0.8 s, with the cores given back |

## The run that never ended was the driver's

It had 411,000 sockets, and spent 73% of its time in the kernel's search for a port. Each of two authority nodes had 28,200 connections, which is every port of one address. Each relay had just 2,048 callers, all silent.

1. The driver falls behind, and a turn takes over 100 ms. Its phones have connected, and send their first message only in the next turn.
2. A relay with 2,048 silent callers drops the oldest after 100 ms. So the phones dial again, and then ask the authority the way.
3. The ports to the authority run out, each connect takes milliseconds, and turns grow longer still.

A real phone speaks as soon as it has connected, and has an address of its own. So the driver now dials from 256 addresses, and stirs only a few hundred phones in a turn. We did not measure those two apart.
We weighed keeping phones from the authority while any custodian takes a connection. But a silent host at a custodian's old address looks the same, so that could only put the storm off.

## Is overload stable?

The third run's tails looked like a collapse that feeds itself. To tell, we gave six relays one core where they want about four. They went on handing over, at about 53 µs a bundle, with a flat profile, while the phones' dials took 3.4 cores and the authority 0.65.
Given their cores back, they had every phone caught up within 7 s. So we take the tails for a machine that had ten cores to give. The fourth run agrees, though it also lacks the backlog. An idle machine must confirm it.

## Where sends wait

Reports now say in which seconds sends took over a second. In the first run's incident, 455 of 541 were in the two seconds in which a second custodian restarted, and the rest began as a relay hung. When the zone died, all were in its first four seconds.

## Left open

- The longest reconnects after a zone's death take 3.2 s, and begin in its first 200 ms. We have not traced them.
- A phone whose call goes unanswered keeps to TLS for five minutes, so an overload makes the next handshakes dearer.
