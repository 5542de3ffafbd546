# What `--issued-by` must do

**The rule.** After `operator revoke` and `revoke --issued-by`, nobody can collect what only the key's acts let them collect.
That must hold through restores, new phones and routine renewals. [The runbook](../docs/respond-to-a-theft.md) lists each act and what closes it.
The command opens nothing, and destroys only the mail of the phones that it revokes.

## The problem

Forty bug files mention the option. Release 0.4.0 tried to leave the network as if the key had never acted: it cut terms back to earlier ends, put back missions' ends and ids,
and revoked the edges that were the key's alone. Each of those needed a history, and each history had a way to be hidden or misread (permit-57, -63, -65, -101, -120, -130). Two bugs were left:

- **x-4.** A rule had one issuer. A routine `--until` made a thief's `--talk all` its own, and the command left it in force.
- **permit-74.** All went into one entry. At 1,000 members that paused every relay, and the command exited with 3 after 70 s.

## Options

| option | verdict |
| --- | --- |
| `--until` keeps the rule's issuer | No. A limit that a restore has brought back gives way only to a later issue, so a later end would stop working. With the old key and the new date, `--since` would take a good rule |
| **The mission's card also names who said who may talk** | Chosen for x-4. It outlasts a restore together with the rule. Entries of 0.4.0 do not write it, so they replay as they were |
| Put old values back, in parts | On paper only. It keeps every history, and parts add states in which half is back |
| **Close all that the key has touched** | Chosen. It needs only who touched a thing, and two stolen keys can be undone in either order |

Closing has a meaning for each fact. An explicit grant is withdrawn, as by a sync that leaves it out. A mission whose end the key gave ends now, since `--talk none` alone would
let the next good rule inherit that end (permit-102). An id is taken away. An edge that only rules permit needs nothing of its own, so a mission of 1,000 costs one hold for each edge and no second measure.

It is a [job](long-jobs.md). The first part revokes the devices, and only the last bears the request's id. The others' ids follow from that: with random ones, the client's own repeat after a slow save named no earlier part. A silenced rule leaves no trace of the key,
so a repeat also takes up every edge that is due to be held: otherwise it would say *committed* while tending still had those to do.

**Cost.** Good edges that the key has touched wait for `grant sync`, also where it only set a rule that renewed them. A repeat after that sync closes them again.
A good mission needs its `--talk` again, and perhaps its end. One command can give several numbers.

## What could not go

We meant to delete `extensions.rs`, since nothing is cut back any more. But an extension that was cut back whole stops counting as a grant after a leaving, and that decides whether
an entry holds a mover's lapsed edge. Without it, a log of 0.4.0 with such a lapse replays to another state than its snapshot has, and nodes would disagree.
`a_version_4_log_replays_and_still_tells_what_a_key_has_touched` fails if it is taken out. For the same reason the cards that listed old ends and ids are still written, with only their last author: each draws a number.

To check the rest, we had 0.4.0 write the log and the snapshot of each reign in 400 seeds of the model and in the tests of lost keys. Every log replayed to its snapshot.

## The check

After each `revoke --issued-by`, the model asks of the whole history, and not of what the authority keeps, whether a phone, a term, a release, a rule or an end is left that only the key had given (`left_in_force`).
`taken_too_much` asks the opposite: no untouched edge has lost its term, and no mail is destroyed but that of the key's phones. It replaces the check that terms were cut back no further than the key had added.
The model revokes no keys, and has no ids and no untagged mail, so scripted tests cover those.
