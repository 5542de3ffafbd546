# Acts and grounds

**The rule.** A night off the roster changes nothing, and no roster vouches for what it only carries over.

## The problem

[Filled missions](filled-missions.md) had had two rounds of patches (permit-230 to -234), and a reviewer found four more holes (permit-260 to -263). Two things were each kept in one place, which a roster overwrites:

- A suspension belonged to a membership's record. The thief's zone, joining or lifted exception outlived the record.
- A membership had one issue, which stood for who named the member, who made it a lead, and who listed it last.

The operators' model agreed with all four, since it had been taught each patch.

## First, a model that can disagree

`model/filled/promises.rs` sees only commands and the list of members. It notes what the good operator has said, and ignores the thief. After `--issued-by`, every active member and lead needs a good command that speaks for it. With no thief, no roster ends a joining by name. The dice also got rosters that say nothing of zones or leads, which the old ones never drew.

On the old code, 12 of the first 600 seeds failed by those rules. Two of them were a new bug in ordinary missions (permit-330). The new code's first run found permit-331.

## The design

- **`suspend --issued-by` suspends acts.** An act is a key and a time. Its id is the subject of a measure that relays make nothing of, so it commits and is restored with the rest. `Outlook` asks whether a fill takes a device in by a suspended zone or lifted exception, and `Dropouts` tells relays as it does for any other cause.
- **A membership has grounds:** its joining by name, and its lead's appointment. Only a command that names device and mission sets them anew. Any other change carries them over, on a card, and the membership is suspended if one of them is.

That replaced the suspensions by zone, their ending by a new zone, the sync's passing over of suspended members, the exceptions that a suspension made, the times in reservations, and the overwriting of an issue by a joining.

## Options

| question | chosen | not chosen |
| --- | --- | --- |
| What outlasts the record | The act's suspension | An exception, or no zone, as a revocation gives. A false alarm would destroy waiting orders, and `resume` would bring nothing back |
| What is suspended | Each act that is found | The device's place in the mission. It could not tell a good joining from a thief's promotion of the same member. Or a span of the key's times, which a new leader's time can miss |
| Where suspended acts are | In the revocation | On cards, which a restore can lose after *committed* |
| Where grounds are | A card, only where they differ from the issue | In the membership, which is a new snapshot format |
| An exception that a roster lifts | Stays lifted, as the manual says | Returns once no roster lists the device. That is simpler, and changes what files do |

## Wrong guesses

- That every return with a reservation has a good author. A thief's joining of a leaver was taken for one (seed 142).
- That a suspension's note of who led stays true. A lead who was demoted while suspended went on giving orders (seed 109).

## Checks

The three kinds of dice for filled missions played 16,500 fresh seeds each (3,000 from 300,000, and 13,500 from 400,000), and all passed. The two older kinds played 4,700 each, from 300,000. Two of those showed permit-333, and one permit-334.

After permit-140 and permit-530 to -533, the three kinds played 24,600 more each (16,000 from 1,000,000, and 8,600 from 2,000,000), and the two older kinds 600 each. All passed.

## Cost

16 bytes in the list of revocations for each suspended act. A card for each lead or named member who leaves the roster, and for each joining of a listed member. A change of suspended acts looks at every device in every filled mission. None of this was timed.
