# phone-1661: at full size, a few connected phones stalled for 40 to 75 s (open)

**Found by** [the whole target on separate machines](../where-the-time-goes.md#the-whole-target), at `0e53486da`. Nothing was lost, and no promise was broken.

**A sender.** One phone sent 40 bundles a second, to mailboxes on `north:0`, `south:3` and `west:0`. From second 29.5 of the incident to second 75.5 it had nothing accepted, and a bundle for it waited too. Its driver was keeping up.
Its first stalled bundles reached their recipients within 0.12 s, so at first only the answers were missing. The stall ended half a second after the workload's last send, which may be chance. No other sender waited for over 10 s.

**Verdicts.** In the finale, all phones ask for a verdict at once. Phones of two western drivers got theirs after 40 s, nearly all at one moment, and a few after up to 75 s. Some had been told *delayed* meanwhile. `status` said that all was well, and no relay logged a lost peer.

**Cause,** not traced. The driver keeps the steps of reconnects, but not those of a phone that is already connected. We have not ruled out the tunnels between the machines.
Our guess for the sender is that relays sent it on until it had used up its 16 calls, so that it counted as a stranger and waited behind the thieves.

**Open.** No fix has been tried.
