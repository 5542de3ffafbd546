# A mailbox's comparison carries all its cancellations, and that stalls nothing

A peer sends every block of a mailbox with each comparison, so that none can be missed. We cancelled 32,000 bundles for one phone, in steps, and let it ask each time.

Each cost 65 bytes from each peer. At 32,000 that was 4.2 MB between the relays, `recv` took 0.25 s in place of 0.06 s, and no relay's turn took over 0.08 s. The phone's own link carries none of it, and a block goes a day after its bundle's expiry.
We did not try more.
