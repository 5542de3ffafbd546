# Missions

## Problem

In 0.1.0 a mission was a label that a device got once. Moving someone meant revoking and granting by hand, after which `revoke --mission` missed him,
and coming back took `--regrant`. No alternative below was built: each lost on a case that we could write down.

## How leaving reaches the relays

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

Ended grants stay in the state, as revoked ones do. With 1% of such a roster changing each day, that is 17,000 a day.
