# A hub's edges change in parts, and one rule lets everyone write to it

## The problem

A fleet's desk has 800,000 edges. Its leaving, return or new phone was one entry of the log, and the first two were also one revocation that named every edge. The leader stood still for up to 5.7 s, relays for over a second, and each later revocation waited for both: 18 s in 0.6.0. Jobs went in parts already, but no part was ever less than one device.

And half of those edges had to be imported, since `--members all` refused `--talk leads`.

## Options

| option | verdict |
| --- | --- |
| Make the one entry faster | No. It was tuned once, and stays proportional to the fleet, at each relay too |
| A measure that holds all of a device's edges | No. Relays of 0.6.0 stop at a measure that they do not know |
| Hold the edges first, and leave last | No. The leaving is what stops orders, and tending would undo a half-done one |
| Leave the edges to tending, at their far ends | The least code. But the holds would bear nobody's name and say that a term had run out, and a new phone's explicit edges cannot be told from the state |
| Split the hub in each kind of job | Four callers would each need it, and a lost leader would leave a new phone without half its grants until someone repeated the command |
| **The entry leaves a remainder in the state, and any leader works it off** | Chosen. One place serves every command. A remainder lists grants and no decisions, so it cannot go stale |

The size of a hub is in the log, so old entries replay as they did, and the models can make hubs of two phones.

## What could not wait

- **Recovered and released holds** are judged by the state before the change too, which only the first entry has.
- **An explicit grant that reopens.** `--issued-by` finds it by the revocation that reopened it. Any later change to the same edge could do that in place of the remainder, under another's name.
- **A leaver's last reports** rest on her leaving being no earlier than the hold. So later parts keep the first one's date, and say that they are late.

An edge that is yet to be passed on counts as held under its old grant. Revoking, suspending and renewing it then need no new case. We first meant to pass it on whenever anything touched it, which would have needed a call in each such place.

## What the models found

Both models play their seeds again with hubs of two to seven grants.

- No member got an edge to the lead. A permit was looked for only in the missions that the sender has on record.
- Tending held some edges before the remainder came to them, under its own name. It now leaves them alone.
- `--issued-by` took a live command's remainder for an interrupted attempt of its own.

By reading: a mission's key could no longer have revoked or replaced its phones, a leaver's reports to the desk could not be released, and a roster's guard counted each leaver's edge to the desk as damage.

## Figures

`bench/announce desk --devices 400000`, on three relays and ten cores of a machine at a load of 100 to 200, without link-time optimization. Two runs, of which the second also counts reopened and carrying edges in steps. Neither had an election or a stale relay. The code from before was not timed again, since its first roster met [permit-1360](bugs/permit-1360-a-long-command-stops-all-deliveries.md).

| command | its own time, s | longest revocation beside it, s | 0.6.0, on twelve relays |
| --- | --- | --- | --- |
| The first lead joins | 22; 31 | 0.50; 0.80 | 0.42 |
| It moves between other missions | 18; 20 | 0.72; 0.95 | 0.42 |
| It leaves | 28; 30 | **1.36; 1.39** | 12.7 |
| It returns | 45; 39 | **3.61; 1.30** | 18.3 |
| `--talk announce` | 17; 16 | 0.63; 0.64 | |
| `--talk leads` again | 25; 22 | **1.80**; 0.77 | |
| Its phone is replaced | 33; 33 | **1.25; 1.14** | 13.5 |
| The same, with `--broken` | 39; 40 | **1.96; 3.21** | |
| `--members` narrows to a third | 93; 96 | **3.00; 3.93** | |
| It is revoked | 0.3; 0.7 | 0.41; 0.58 | |

The target is 1 s. The parts cost the command time, since each waits for the commit of the last: a lead's leaving of half as many edges took 6.5 s in one entry.

## What is left

- The first entry still walks the hub's grants up to four times, to list the remainder and what is outdated. By reading, that and the counts in a replacement's answer are most of what exceeds 1 s. A remainder that only names the hub would need no walk.
- `--broken` names all that the phone has sent in one release, and a narrower fill all who drop out.
- A hub's explicit grants reopen in one entry.
- A rule for a mission that has a hub as a mere member, or two hubs, reviews all their edges and then goes round all devices.
