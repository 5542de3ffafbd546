# phone-1661: at full size, a few connected phones stalled for up to 89 s (open)

**Found by** [the whole target on separate machines](../where-the-time-goes.md#the-whole-target), at `0e53486da`. Nothing was lost, and no promise was broken.

**A sender.** One phone sent 40 bundles a second, to mailboxes on `north:0`, `south:3` and `west:0`. From second 29.5 of the incident to second 75.5 it had nothing accepted, and a bundle for it waited too. Its driver was keeping up.
The stall ended half a second after the workload's last send, which may be chance. No other sender waited for over 10 s.

**Verdicts.** In the finale, all phones ask for a verdict at once, while the thieves dial. Some phones of seven western drivers were *delayed* for 58 to 66 s. `status` said that all was well, and no relay logged a lost peer.
That recurred in [the second run](../where-the-time-goes.md#the-whole-target-again), at `59496da5d`, on 16 of the 20 western drivers and on no other, for up to 89 s. About 70 phones got a verdict after more than 5 s. A stall like the sender's could not be told from that run's other waits.

**Cause,** not traced. The driver keeps the steps of reconnects, but not those of a phone that is already connected.

## What the logs show

- The sender seems to have had no serving link. Its bundles of seconds 29.5 and 29.6 were stored, but their answers never came. No later one that we can follow reached a recipient before second 75.5.
  At 75.49 its own custodian `north:0` handed over a bundle that had waited for 11 s, and within 0.15 s all 1,600 were accepted. That is what a new link looks like.
- It began 3 s after `north:0` came back on its old disk, and within 0.3 s of the hang of `south:1`. We do not know the sender's other two custodians.
- One connected phone of that driver counted as *delayed* for 39.5 s. If that is the sender, it was told so at second 36, which fits a dial that lapsed after 5 s.
- That driver had 1,391 dismissals as `busy` and 9,777 handshakes. Three others of its zone had 1,327 to 1,371, and 9,528 to 9,661. So the sender did not dial hundreds of times.
- No relay's metrics ever showed a resting device, so it is not the limit on a device's work. Nor is it the drivers' limit on open files, since each process plays 4,000 phones at most.
- In both finales the western relays had restarted under 30 s before, and each relay had about 2,750 strangers waiting.
- It is not the network between the machines. In the second finale, all drivers' samples together had only 12 sockets that TCP had retried three times.
- **A wrong lead.** Thousands of verdicts seemed to come late at one moment: after 40 s in the first finale, and after 84 s in the second. The driver records each further verdict with the time of the last request.
  At those moments `west:14` and `north:14` sent 1,400 and 3,500 phones on as `busy`, so these were most likely second verdicts, and no stall. The 70 may include a few such.

## A guess, from reading the code

All these stalls came just after a custodian's restart, and while thieves dialled. A stranger then waited for 26 s.
A phone becomes a stranger if its call goes unanswered for 5 s, which a relay that hangs or starts can cause. Its next dial there uses TLS (`Way::Detour`), and if that is served, so do all its dials for five minutes (`keep_pass`).
`Search::dial` then allows just one call beside them, and that one may be stuck at the hung relay. A scene with a hung custodian, a restarting one and a full line of strangers would test this. None has been run.

**Open.** No fix has been tried.
