# A sync that needs nobody

## The problem

A trial with an export of 5,000 people followed the manual, and its nightly sync cut the duty desk off, which ended 10,000 edges. People in a new mission could write to nobody. Both times the exit code was 0, and `status` said "All is well". One wholly changed name stopped a sync with 41 leavers, and a leaver's app kept its history for good.

## Where the policy lives

| option | verdict |
| --- | --- |
| A stored policy, which a command sets and the leader carries out | No. It is one more thing that a stolen key can widen and that `--issued-by` must undo. A timer would also revoke people while the job is broken, by a roster that nobody has confirmed |
| **Options of the sync** | Chosen. Each rule, lead and revocation is that sync's own act, with its key, its preview and its guards |

So only three facts are stored, all on keyless cards, which a restore gets back: a server's mark, that a device from `device add` has been listed, and when syncs came.

"No roster has ever listed it" could have been a bit for each device. That is a card for each of 400,000 phones. The audit's typed records already say which devices were added by name, so only those get a card, once.

## New missions

The rule and the leads go into the log before any member. The other order loses them in a crash: the repeat finds a mission that exists, and cannot tell it from one that is meant to have no rule.

A forecast left out missions that were yet to be made, since those had either no rule or no member. Now they can have both. Without `unmade.rs`, the preview said that a mover's edges to the desk would end, though they stay open.

## Rehires

A revoked leaver who returned would have needed `device replace`, and so a person. The sync now invites her new phone, but only if the revocation bears a sync's cause. That made an old shortcut unsafe: a namesake's row was let through once the old phone was revoked, since nothing was at stake. A new phone inherits explicit grants, so such a row is kept out again.

## Members who can reach nobody

`status` and the metrics ask all the time, and a look at every device is too long for one turn of a large leader. The leader goes round instead, 2,048 devices at a time with a rest after each, and only when the directory has changed. It asks for no turn of its own. `status` checks the first 256 findings anew, so it never names someone who is fine by then.

At first each finding was a problem on any network that had seen a sync. Six older scenes then failed, and they were right: a department of one, or one that only hears the fleet's announcements, kept the network from ever being well, and procedures wait for that. So a finding is a problem only if a rule or a lead is missing, and syncs come from a job. Otherwise it is a note.

## Renaming

A device's own name is sealed into its card, and is the key of phones' contacts and outboxes, and of the cards on people, authors and grounds. To change it would need an alias on every phone, also on those of 0.6.0. So only the person's name changes, and phones show the original one.

## The check

`model::month` plays 31 days of a company of about 100 people, with new leaders in the midst of syncs, restores from any earlier day, and three nights without a sync. Its model knows only the company's list. After each night a relay's real gate must open exactly the company's edges, and judge every earlier order as the list says.

## Last contact

Logging each contact would cost the authority an entry for every reconnection, just when 100,000 phones come back. Relays could report it in bulk, but that grows with the fleet for a figure that is read one device at a time. So each relay notes the time in a map when a session ends, and the leader asks all relays when an operator looks. A restart forgets the map. The answer says since when the custodians have been running, so that "not seen" is never claimed for longer than that.

## Left out: a shared console

The console still runs on loopback, under one operator's key. A shared one must let a login for one mission read only that mission, and today every key may read everything. That needs a filter in every request that reads, and in the previews and refusals that name other missions. A promising design for the rest: the console holds an admin's key, and at each login makes or renews a short-lived operator key for that person. The audit, `--issued-by` and the limits to missions then work unchanged.
