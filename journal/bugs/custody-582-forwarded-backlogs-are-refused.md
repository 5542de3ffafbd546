# custody-582: forwarded backlogs could be refused, and uploaded again

**Found by** the author of [custody-213](custody-213-backlogs-were-refused.md)'s fix, as what it left.

**How it showed.** Backlogs of over 48 MiB in all came through a relay that forwards within its zone, and the links between zones were slower. The custodian refused the rest, and its senders uploaded that again. Nothing was lost.

**Cause.** A custodian slows a sender by not reading its link. A forwarder's link carries other senders too, and no frame asked it to slow one of them.

**Fix.** `Forwarded.is_slowed` asks for that, and lets the sender go again. The word lapses once the forwarder would send nothing to that custodian. A pause for a fixed time needs no state, but each end of it lets a socket's worth through, which a thin link cannot carry.

**Left.** In simulated time, a quarter of a backlog that met a suddenly fast link was refused. That is not traced.

**Test.** `nor_is_anything_refused_that_another_relay_forwards`.
