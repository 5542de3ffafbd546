# restore-170: `authority resume` can forget a committed revocation

Fixed: [a restore goes on only without relays that it does not need](../needed-relays.md).

**Found by** simulator seed 771020545 at `b34ce479`, one of 22,000, once the simulator could roll relays back beside a restore. Whether 0.4.0 has it too was not tried.

**How it shows.** One relay misses revocation 2, of an edge. The authority is restored from an earlier backup, one of the two relays that saved the revocation is rolled back, and the other is cut off.
The operator runs `authority resume`, which says that the others have every change that was confirmed. Another revocation is committed as number 2. The absent relay returns and drops the first, and the authority renews the edge.
No mail passed in that run, probably because the sender remembered the revocation.

**Cause, by reading.** `resume` judges by partitions at risk, and counts a restarted relay as a witness. The [blackout's wait](../blackout.md) does not. It is the same mechanism as [truth-150](truth-150-resume-goes-without-an-unnamed-relay.md).

**A design, not tried.** Have `resume` name the relays for which the hearing still waits, and refuse as a write-off does. Adopt what a returning relay's list closes, under new numbers.

**Two other seeds of that batch.** In 771007127 two resumptions each make key 4, and two relays then refuse every checkpoint. The real command reads the `.epoch` file, which the simulator does not model. A committed revocation is missing there too.
In 771015579 a phone with a budget of one byte gets the same bundle behind a gap in every call, which is the limit that [the scheduler](../one-scheduler.md) states.

**Test.** None yet but the seed.
