# restore-152: a disk that a relay left behind at another host passes for intact

Fixed. See [late and former disks](../late-and-former-disks.md#what-the-authority-knows).

A relay's folder is copied to a second host, and the relay runs there. It then returns to the first host, on the disk that it left. The disk, `disk.toml` and the mark in that host's memory all agree, so the relay takes the disk for intact.

**The harm.** If the third custodian does not answer, and the second is not whole, the relay releases what it has. A bundle that only its other disk and the third had comes later, marked `late` if its sender was restored meanwhile.
No verdict, cancellation or revocation rests on it: a relay that has restarted never ends [a blackout's wait](../blackout.md).

**Against 0.4.0.** After a stop of over a minute, that release first waited until the third custodian had been silent for 10 s. Now the wait ends once that one counts as unhealthy, so a third custodian that is back within 10 s no longer prevents the harm.
A longer absence did the same harm before. The age of the mark was no evidence, so it is not brought back.

**What would end it.** Only another machine knows. The leader hears which checkpoint each relay has saved, and a Hello names the one on the disk. A lower one proves the disk old, with no list of boots.
That needs a field in the lease's reply, and the number in the log if it is to outlast an election. It would also expose a whole folder that went back across a reboot.
