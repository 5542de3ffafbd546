# A lookout for phones that only listen

## The problem

A relay that dies in silence tells nobody. A phone that awaits nothing finds that out at its next ping, up to 10 s later, while its mail lies at the other two custodians.
When a zone died under load, live delivery's p99 was 5.5 s. That run was also short of CPU, so how much of the tail was this is not known.

## Options

| option | why, or why not |
| --- | --- |
| Ping, or send beats, every second | Ten times the radio's wakes |
| Pings that follow the mail | Built earlier. It serves busy servers, and no phone with an order an hour |
| The push bridge | It exists for phones with a token, and takes what the push service takes |
| A second link that collects too | Every bundle would come twice, and its relay would keep a whole session |
| A second link, and an alarm for all phones of a dead relay | A zone's phones would all reconnect in one second, ahead of the few that have mail |
| **A second link, and an alarm when mail comes while the relay is silent** | Chosen |

Somebody has to tell the phone, and only a connection that the phone has opened passes its NAT. The other custodians know both facts already: they get each copy, and they ping the relay.

An alarm only makes the phone ping its relay. The usual rules do the rest, so a lookout that lies, or is itself cut off, costs one ping for each bundle and moves nobody.
The lookout remembers mail for 3 s, since it finds a peer silent only after that has missed a ping. A stale one raises no alarm, since it may have missed a revocation.

## What it costs

- The phone: one Noise handshake after 15 to 30 s, and one small exchange every 96 s, along with a ping. Its pings go from every 10 s to every 12.
  That is 5.6 exchanges a minute in place of 6, and 5 wakes of the radio. The handshake is repaid after about ten minutes. A path that breaks at the phone's own end is found 2 s later than before.
- The relays: a second socket for each listening phone, with no session.

## What it gains

In the simulator, phones that have been idle for one to five minutes lose their zone, with round trips of 40 to 120 ms. Of 233 live deliveries in twelve seeds, p99 was 1.2 s and the longest 1.5 s.

A phone has no lookout in its first half minute, on a byte budget, in a browser, or without Noise.

## Review

Lookouts could fill a relay's open files, which was [phone-1240](bugs/phone-1240-lookouts-shut-phones-out.md).
By reading, the rest held: a revoked or suspended phone gets no alarm, nor does any phone from a stale relay, and an alarm causes nothing but a ping.
