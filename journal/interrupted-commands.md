# The operators' model breaks commands off

## The problem

The models played hubs of a few grants, but judged only the state after each command. Five bugs in [hubs' half-done states](hubs-in-parts.md) had been found by reading, and none by a test. Jobs never ran in parts there at all, since their part's size was a constant.

## The design

A job's part now has the size that the log gives a hub's entry. Both were 32,768.

`model/interruptions.rs` breaks every second command off after 1 to 12 entries, and at any step of the last one's way to the relays. An election follows, or a restart of every machine, or a restore from a backup that is older than the command or was taken amid it. After a restart, the request may be left with the next leader. The client then repeats it. Commands that overlap begin amid each other.

The model itself knows nothing of parts. It has the state before the command and the one after it, and a relay's real gate is asked about every bundle each time that relay's papers change:

- Any bundle may wait. Otherwise it fares as in one of the two states.
- From the first lease behind a kept request, and from the commit that the repeat names, only what the later state allows is handed over.
- In the end, all is as if the command had run once.

| other option | why not |
| --- | --- |
| Teach the model the order of parts | It would repeat the code's choices, and so its mistakes |
| Draw interruptions with the commands' dice | Every pinned seed would lose its story |

## What it found

[restore-1623](bugs/restore-1623-repeat-of-a-replacement-without-its-card.md), [permit-1624](bugs/permit-1624-tending-overtakes-a-job.md), [permit-1625](bugs/permit-1625-renewal-misses-a-hubs-edges.md) and [permit-1626](bugs/permit-1626-a-move-brings-a-leaver-back.md), and by the way [restore-1622](bugs/restore-1622-repeat-of-an-emptied-release.md).

It allows three things that it first reported:

- An edge that is open while one end is out of the mission skips its orders, and both ends are told. That goes for a leaver's that is yet to be held, and for one that a return has reopened half way. Nothing brings those orders back.
- A restore can bring back a move's leaving without its joining. The repeat is then refused, since the device is not in the old mission, and the operator runs `mission join`. To guess that it is the same move would let a stale command bring a leaver back.
- A revocation whose audit entry never reached a relay stands in for it. After a restore from before its operator was added, that line lacks the name.

It gives times with `--clocks-were-right`, and keeps only requests about missions that would be served. The model of filled missions has tiny parts, but no interruptions.
