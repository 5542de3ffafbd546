# Other frames outgrew their readers

**Found by** two independent testers, of custody and of frames.

**How it showed.** A server with 22,000 held edges was never caught up. Devices that shared 1,200 missions never connected.

**Cause.** A verdict listed every held edge, and a directory frame took 64 papers of any size. The device ended the link at 512 KiB, and the relay sent the same again.

**Fix.** `wire::FrameBudget` splits a list by bytes. We went through every frame at the limits of `docs/limits.md`:

| frame | before | now |
| --- | --- | --- |
| A verdict's held edges | All in one | The rest goes ahead of it, in `MoreHeld` |
| Papers to a device, to a peer in a merge, and to a restored authority | 64, all, and 1,000 | By bytes |
| One grant that names 5,000 missions of 128 bytes | About 700 KB, which cannot be split | A device reads 1 MiB. A constant's check ties the two limits together |
| A relay's list of its partitions, which opens the feed | Over a stranger's 512 KiB at about 50,000 | An empty frame goes first, and earns the link its trust |
| The feed | By the cost of signing | Long papers cost more |
| An inspection of edges | Up to two million in one | About 5,000 to a frame |
| Logbooks, their summaries, and a merge's unsure edges | By count, or all | By bytes, or up to a limit past which the merge goes on |
| A device's half-downloaded bodies | All | The 1,024 that a relay reads |

The device also compared each held edge with all that it had been told before, which is half a billion steps for 22,000.

**Tests.** `frame_sizes::` in the relay. The rows on the feed, inspections and logbooks came from reading, and only the simulator's split seeds exercise the last two.

**Dropped on paper.** Several *delayed* verdicts that each carry some held edges. Old phones would have read them all, but would have taken them for a delay.

**Cost.** A phone before 0.4.0 ignores `MoreHeld`, so it is caught up but hears of only about 19,000 held edges. It still cannot read a single paper over 512 KiB.
