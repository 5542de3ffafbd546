# Missions

## Problem

In 0.1.0 a mission was a label that a device got once. Moving someone meant revoking and granting by hand, after which `revoke --mission` missed him,
and coming back took `--regrant`. No alternative below was built: each lost on a case that we could write down.

## How leaving reached the relays in 0.2.0

| option | why not |
| --- | --- |
| Shorten the grant | Nothing commits that, and a restore takes the longest version back |
| A new kind of measure | A 0.1.0 relay stops releasing at one, in the middle of an upgrade |
| Relays check memberships | They would learn the groups, and the gate would grow |
| **`REVOKE_GRANT`, with a flag that only the authority reads** | Chosen. The gate, the fence, the purge and the report are unchanged |

The state keeps *ended* apart from *revoked*. An ended grant is then like one whose phone was replaced: it is dead, yet still carries its edge's
suspension or revocation. So the code that keeps restrictions across a replacement also keeps them across leaving and joining.

The edges to end are worked out when the entry is applied. A list from the leader would miss a grant that was on its way through the log.
For the same reason an entry holds moves, not whole memberships.

## Holding in place of ending

That choice made every leaving as final as a theft. A roster with its servers' rows cut off ended 79,966 edges and destroyed 593 accepted reports, and the right file
brought none back. In 0.3.0 an edge is *held*, by a measure of its own, and keeps its grant and its order. The options were weighed on paper; only the last was built.

| option | why not |
| --- | --- |
| `SUSPEND_GRANT` | A return would lift an operator's suspension, and `resume` a leaving |
| Revoke, and purge later | A return makes a new grant, and the old mail would need a second order on one edge |
| Record why each edge was held, and undo that | An edge can be closed by one mission and reopened by another, or by an explicit grant |
| **Held exactly while the grant outlasts all that permits it** | Chosen. One function of the state serves leaving, rules, ends, returns and a new leader |

Holds and leavings are rebuilt from the list of revocations, so they need no stored format and no rule of their own for a restore. Being off the roster is the
leaving of a mission whose tag is all zeros. It is needed because `mission leave` keeps explicit grants and a sync does not, though both may leave a device in no mission.
If a restore brings back a leaving without the card that went with it, the leader finishes the leaving before it looks at any edge.

One hold is no function of the state: what `grant sync` withdraws, since the explicit end of a grant only rises. It carries a flag, and lasts until the edge is listed again.
Held edges stay in the state as ended ones did, but a return now reuses the grant.

## One difference

0.2.0 logged a sync in entries of about 8,192 grants, and ended edges after each. With a lead and 120 members moving together it previewed 2 edges and ended 100.
Now `Difference` compares the state with the whole change. The leader runs it in steps for the preview, and every node runs it again when the one entry is applied,
which catches a grant that was on its way through the log.

One entry for everything held the leader for 5.7 s when all 40,000 moved. So a change to over 32,768 edges goes in parts (`admin/parts.rs`), which add up to the one difference:
an edge that the whole change closes is held with its *first* end, and any other is left alone until its *last* end has moved.

| option | why not |
| --- | --- |
| All joins first, then all leavings | In between, rules permit edges that neither roster does |
| Judge every edge with its last end | A leaving could commit before its edge's hold, and turn orders into notices that a corrected file cannot bring back |
| One entry, with the grants signed later | The holds alone grow with the change, up to 2,000,000, on every relay too |

The price: such a sync has several numbers, and one that is interrupted leaves some devices moved. Their edges are then held at worst, and a repeat finishes it. One device is never split,
so a part is as long as its largest device has edges.

The client repeats by itself under a new leader. That repeat is judged against half a roster, so its preview's fingerprint, or an exact `--max-ended`, can refuse it, and the refusal said "nothing was changed".
A refusal after an attempt that was cut off now exits with 3, and says that a part may be done. A repeat's counts are those of what was left.

## Telling a damaged file

Counting leavers missed all three bad files: two servers are two leavers, and a respelt mission or an empty lead column has none.

| test | finds | why this bound |
| --- | --- | --- |
| Over a tenth of the open edges | A lost server or lead column | A day with 2% leavers and 2% movers ends about 8% |
| In a small network: more than three average devices have, or nine tenths | The same | One leaver of twelve who all talk is 17% |
| Over a tenth of the devices move, out of more than two missions | A slipped column under one server, which ends no edge | One or two whole missions do move together |
| In a small network, over a third move, and some mission both loses and gains | The same, with ten movers or fewer | Two people do change places |
| Row after row takes the mission of the row up to five away | A slip in a file that is sorted by mission: 1,200 movers of 40,000, under any share | A real mover does not hand her old mission to the next row |
| Most of a mission moves to a name that is new | A respelling | One mission of 1,200 is 0.1% of the edges, so no share can show it |
| More bundles than 500, than there are devices, and than a tenth of all that wait | A hub with few edges and much mail | Offline leavers hold most of what waits in a quiet network |

A bound for each mission's edges was dropped: a lead who is replaced ends all of them, and a day with 1% changed has a dozen such.

## A suspended key's memberships

The first fix for a planted lead had `suspend --issued-by` take memberships and rules back, as `revoke` does. But then `resume` restored nothing, and a false alarm
about the admin who had set up the network would have erased every rule. Keeping what was taken in the revocation, to put it back later, would bring back someone whom
a roster had dropped meanwhile. So the membership stays on record and is marked as left: rosters go on changing it, and a resumption finds only what they have left.

## The model and the month

The model now gives each accepted bundle and order one of four fates (collected, a notice, kept, destroyed), compares previews with what was done, and has a key that is
limited to one of its two missions. It found five faults in the new code:

- A suspension by issuer that changed only an idle rule got no number, and the command failed.
- A withdrawn grant told its sender so only a step later than the gate.
- A restore forgets the name of an empty mission that has no rule, which changed whose leaver a device was for a limited key. Tags are compared now.
- A sync of grants that passed over the row of someone who had left also withdrew that edge, though it was listed.
- A suspension by issuer was refused when all its devices and edges were revoked, though it had memberships to suspend.

Its first 200 seeds showed neither of the last two. Seven of the first 6,000 then failed by a fault of the model, which kept a release when the sender returned as the recipient left.
With that corrected, those seven and 6,000 more passed. It leaves out time passing, and says only that a limited key or a cautious sync changes nothing when it is refused, not when it must be.

The month of rosters (`a_month_of_rosters…`) has 32 members in CI. With 1,200 it collected 20,008 bundles, 2,248 of them after being held, and 844 notices, all as its ledger had them.

## Explicit grants and rules on one edge

Two grants for an edge would give it two orders. So one grant has two ends, both of which only rise: its own, and how far operators have granted it.
After a leaving, the first can be later than anything permits. The leader then ends the grant when the second passes. Relays release nothing without
a leader, so this needs no more than they do.

The cost: `grant sync` cannot take back the explicit part of an edge that a rule permits.

## Who makes a rule's grants

A rule can permit a million edges, which no entry should make. So entries only change rules and memberships, and the leader compares the grants with them
(`leader/tending.rs`). It keeps nothing that a look at the state cannot tell, so failover and restore need no code of their own. It rests during a recovery,
when memberships may be old. Renewals share one pace of 2,500 a second.

## What a device learns

The plan was to put missions on the card. But cards go to both ends of every edge, past ones too, so a leaver would have gone on watching his old team move.
Reading showed that the dossiers leaked this already: they were sealed under the names key, which every device has. Now the recipient's missions ride on
each live grant, for 60 bytes and up, and dossiers have a key from the genesis. A move therefore signs all grants to that device again.

A device drops a contact only when a current directory shows the grant lapsed. By its own clock, a phone that had been away for a month would have left
everyone out of `send --mission`, though their grants were renewed.

## Names

Keys are the compatibility caseless match; looks are UTS 39 skeletons. Only the leader checks looks. Skeletons change between Unicode versions, and a log
that replayed differently would shift every index. Requests that add devices take turns instead. Two that add look-alike *missions* at the same moment can still both pass.

Merging the names that 0.1.0 kept apart would have sent one phone's mail to another, or opened one mission to another. They stay apart.

## Rosters

The variants of two small rosters (100 files) gave no misread of the file's form. They showed that `ridge.` quietly moved a device into a new mission, which
the preview now points out. One ordinary form is refused on purpose: no last line break, after a changed row whose mission is the start of another's name.

## Wrong guesses

- We expected `recipient_replaced` for just the uncollected bundles. The week's test also got it for two that had been read, whose receipts the sender had not fetched
  before the purge. That errs towards sending twice, and the docs say so.
- The model failed on 2 of its first 2,500 seeds with memberships. The test had looked between a relay's new placement and its first feed, and now waits for that.
  Then 20,000 seeds passed.

## Figures

All were taken on 32 cores beside other builds, at a load average of 115 to 142, so they are only a guide. None met its target there.

| `bench/missions` | measured | target |
| --- | --- | --- |
| `changes`: 60 relays, 40,000 devices, 1,200 missions. Rules for 1,293,600 grants | 76 s | |
| A move, of 30 | median 236 ms, worst 469 | 200 ms |
| A roster with 1% changed, five days | 4.1, 7.8, 6.1, 6.7, 6.0 s | 5 s |
| `renewal --scale 0.25 --relays-per-zone 5`: accept p99 in the two minutes before, and during | 204, 176; 988, 409 ms (3.7×) | 1.25× |

The rosters ran before a needless wait of up to a second was removed, and each also wrote 40,000 unused invites. Builds began during the renewal, whose 125,000 grants took 137 s, not 50.

The logic alone in 0.3.0 (`scale::rosters_of_40_000_devices`, 40,000 devices, about 500,000 grants), in one run of a test build at a load average of 80 to 125:

| change | edges held | longest turn |
| --- | --- | --- |
| A roster in which nobody moves | 0 | 39 ms |
| 1% move | 9,806 | 141 ms |
| All 3,000 rules are set again | 0 | 1.0 s |
| Everybody moves, which needs `--max-ended` | 494,058 | 5.7 s |

The last was near the 7 s after which relays pause for want of a checkpoint, and led to the parts. With them its longest turn was 0.67 s in one run and 2.4 s in another, at a load average
of 70 to 120. That is wall time: in the same two runs the longest turn of the 1% move, whose work is the same, took 116 and 767 ms. Moving 400,000 devices with no rules had a longest turn of 1.1 s, in one run.
Some passes over all movers or all open edges (the guards, the sets of devices) still take one turn each, and one mission's rule is one entry however many edges it has.

Ended grants stay in the state, as revoked ones do. With 1% of such a roster changing each day, that is 17,000 a day.
