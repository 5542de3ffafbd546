# One kind of membership

[Acts and grounds](acts-and-grounds.md) have since replaced the suspensions by zone, and [typed records](typed-operations.md) the reading of the audit trail.

**The rule.** Whoever is in a mission before a change and out after it is named in that change's revocation, however she came to be in.

## The problem

A mission with `--members` kept only its leads on record, and [logged nothing](whole-fleet.md) as the others came and went. But a relay may hold any older edition of a grant, so only a leaving stops an order.
Independent testers showed seven bugs from that (permit-200 to -206). The operators' model had neither fills nor zones. With them, 189 of its first 200 seeds failed on the old code.

## The design

- `Outlook` alone says who is in. Zones change inside a `Rearrangement`, so they have its preview, guard, commit and author.
- `Dropouts` compares the touched devices' filled missions before and after. It emits the measures that relays of 0.5.0 already obey.
- A measure's `LeavingKind`, which only the authority reads, tells an exception from a leaving that a later change may lift.
- Only the new `Change` does this. Tending logs one catch-up for each fill that has no author, which is how it knows one of 0.5.0.

## Options

| question | chosen | not chosen |
| --- | --- | --- |
| Where dropouts are kept | Their own map | A flag on the leavings. A dozen readers decide renewals, releases and keys' reach by those, and each would have had to skip it |
| A new fill | The first part names all who drop out | In parts. Later parts cannot see who was in before, and a lost leader would leave some unnamed |
| What lifts a dropout | A change that states the zone or the fill, or gives a first mission | Any change that finds her eligible. A restore can bring the leaving back and lose the zone |
| A roster lists a filled mission | It takes back what a roster gave. The audit trail tells which command made a membership | To refuse the row: that breaks working files, and misses imports and members from before the fill. A flag on the membership: a new format, and blind to 0.5.0's |
| A thief's zone | The device is left with none | To move it back. If the move was a good one, that hands it its old zone's held orders |
| Leavers' edges from the fleet's lead | In the preview, and outside the guard | Outside both, as before. The model refused that: the preview was not the effect |
| The guard | Announcements' edges are judged against their own number | One sum. A fleet's edges would hide damage to the others |

## Wrong guesses

- That the present outlook could work out by itself whose membership rests on a suspension. Old `FollowRules` entries would then replay differently, so it goes by the measures on record.
- That a leaver's place in a filled mission is used up at her return. If the mission was not filled just then, a later return gave it to her (seed 12402).
- That `mission set --members` waits until the old members' grants have stopped naming the mission. It did only if there was a lead who may talk (seed 31901).
- That a roster may end a suspended membership by an ordinary resumption, where the fill keeps the device. `--issued-by` then suspended a good member, and its `resume` found nothing (seed 114487).

## Checks

400 logs of about 60 random commands each, written by 0.5.0's logic, replay to their snapshots byte for byte. One shorter log is kept as a sample.
The model played 53,000 fresh seeds on the way, which found the last three wrong guesses. On the final logic 39,000 more (from 200,000) all passed, and so did 1,000 of each older kind.

## Cost

- 16 bytes in the list of revocations for each phone that drops out or returns, and relays report those mailboxes. A narrower fill names them all in one entry.
- A card for each device whose zone has changed. The audit names each, where it used to count them.
- A sync reads the audit trail once if any mission is filled.
- An import that ends memberships waits for their commit. None of this was timed.

**Review.** An independent reviewer played about 35 stories on real processes. These held: a sync takes back a joiner's place, also with ids, among 3,000 joiners, after a new phone and after a restore. A thief's zone, fill and regrant are closed after a restore or a new phone. A former lead commands nothing.
After an upgrade, those who had dropped out under 0.5.0 collect nothing, with relays and phones of 0.5.0 too.
Five did not: permit-230 to -234. In four of them the model had been taught what the code does, so no number of seeds could have shown them.
What a lead of the thief's making had ordered flows again when a roster brings her back as a member, as it does in an ordinary mission.
