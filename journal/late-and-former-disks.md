# Late disks and former disks

## Problem

Nothing on a disk says that it is the wrong one. Three bugs came of guessing.

| bug | what happened |
| --- | --- |
| custody-90 | Three relays started before their disks were mounted, which `nofail` in fstab allows. Each took its empty mount point for a lost disk. All three had answered, so all were whole. They accepted mail and said *caught up*, and the mail vanished under the mounts |
| restore-150 | The nodes did so too. `in-use.toml` closed the empty log, three empty relays had nothing to give back, and it opened. A revoked first key added an admin, and a roster made twins. When the disks came, each node "mended" the true log with its own |
| restore-58's cost | A mark's segment can be missing because the store has gone on at another host, or because this is a former disk with higher numbers. The mark's age decided: under a minute both were old, and after it both were intact |

The first two failed in two runs of two on real processes. The third was known by reading, and now has tests.

## What the folder knows

A node's folder is the one thing that is there when `data` is not, so the evidence lives in it. A node writes it at each start, and so needs no step in an upgrade.

| note | says | and so |
| --- | --- | --- |
| `mount.toml` | `data` had a mount, or a file system, that the folder and those above it lack | The node waits for that. It stops if the path comes to lead to another mount |
| `disk.toml`, `was_whole` | The relay has been whole | A store with no milestone is *blank*. Custodians that are all blank accept nothing, and none becomes whole |
| `disk.toml`, `mark` | The first segment that the last start wrote | A disk from before that start is old, after a reboot too |

The first note alone is not enough: the folder may be read-only, or a container may hide the difference. So the second stands behind it, and an empty log stays closed until some relay has a checkpoint or a placement.
The units' `RequiresMountsFor` alone would have passed the script that showed custody-90, and left everyone without systemd as they were.

## Options

| option | why, or why not |
| --- | --- |
| Note the mount point's path | A sandbox binds other paths than a shell sees, and folders move |
| Ask only whether `data` is a mount | `ReadWritePaths` binds an empty mount point too. `data` may also lie below the mount, or behind a link |
| Compare only `st_dev` | It misses a bind mount from the same file system |
| Note the file system's id | A new disk in place of a dead one would need an operator |
| Start if the unmounted `data` is not empty | `postern init` and any earlier late start leave files under the mount point |
| Have blank relays go on after a wait | A timeout in place of evidence. If all three disks are lost, an operator removes `disk.toml` |
| Have a blank relay accept nothing until it is whole | Beside a dead relay it never is, though the third has its disk. One peer with a disk is enough, and its pong says so |

## Lines in place of the mark's age

The upper half of each salt now names the store's *line*. A store that is empty, or found old, draws a new one. A disk that lacks the mark's segment has gone on from it only if its later segments are of the mark's line.
That needs no file, no format and no write, and so works on a full disk. Each segment keeps 32 random bits of its own, and a user knows none of the 64.

| option | why not |
| --- | --- |
| A list of past openings in the store | A file to replace at each start, on a full disk too |
| One id for a store's life | An old copy that is put back keeps the id. Its former, newer disk would then pass |
| The authority logs each relay's boots | It alone would expose a relay that ran at another host on a copy, and returns to the first host's disk. But each start would wait for a log entry, and the log is no witness in the case that matters most, its own rollback. It also misses a copy from within the last boot |

So that relay still passes, as one does whose whole folder is rolled back across a reboot. It did before: at once within a minute, and later after the 10 s that the third custodian is given. Now it is always at once.
No cancellation rests on that ([custody-49](bugs/custody-49-witness-vouched-for-cancellations.md)), and the worst is a bundle marked `late`.

## What the authority knows

That case was [restore-152](bugs/restore-152-disk-left-behind.md). The first checkpoint that a relay calls saved on a link now rides into the log with the next checkpoint, so no start waits for it.
A Hello with an earlier one gets `lost_checkpoint` before any lease, and the relay does what it does when its own witness says so. Until its first lease it claims no time at which it was whole, or a peer could go by that claim first.
Logging every saved checkpoint would also expose a copy from within the last boot, for 24 bytes a relay in every checkpoint's entry. That was not built. A boot that ends within a checkpoint of its first saved one leaves no trace either.

## Wrong guesses

- "All are blank" first meant every relay that had answered. A newcomer, or a relay with no note, is not blank and has nothing either, so beside two empty mount points it made all three whole. It now counts only if it has been whole.
- We first let an empty log open only once a relay had shown a checkpoint. `reboot::a_wiped_authority_does_not_go_by_its_own_wall_clocks_alone` has relays that kept everything else, and stayed shut. A placement counts too.
- A relay's writes seemed to fail by themselves under a new mount, since segments have random names. But it could create one there, and two segments with one number keep a store from opening. Creating a file now checks the folder.

## Tests

`regressions/tests/test_late_disks.py`; `late_disks::` and `witnesses::` in the relay's logic tests; `restore::founding` in the authority's.
Three tests that lose every relay's data now take the operator's step.
