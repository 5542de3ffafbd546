# A device cannot kill a relay by leaving expiring mail in its socket

A phone read at 20 KB/s while 4 MiB with a validity of 6 s waited for it, six times over. The relay took the bytes back each time, and was not killed.

With the relay also stopped for 1 s in each round, it was killed in one round of six, and restarted. That is the fence: a relay that cannot take expired bytes back must not outlive them. [The promises](../../docs/promises.md) state it.
So it takes a stall of the host, or of the relay itself. The one such stall that we knew a device could cause was [custody-53](custody-53-an-edges-receipts-in-one-turn.md).
