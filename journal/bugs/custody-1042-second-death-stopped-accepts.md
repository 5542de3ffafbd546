# A second death within a minute of the first stopped accepts for 11 s

[The first one's seats are now lent after 10.2 s](../proofs-in-place-of-waits.md#an-heir-is-seated-early-and-filled-later).
