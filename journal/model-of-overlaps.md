# The model of operators' commands gains overlaps, repeats and time

The model had agreed on 20,000 seeds with a dozen leaks present. It gave one command at a time, waited for each to commit, and let no grant run out.

A second test plays *eventful* seeds:

| event | what is demanded |
| --- | --- |
| Two commands are sent while the log is stopped | The gates agree with one of their two orders. Both are followed for as long as both agree |
| A command is repeated while a relay is silent | Neither answer says done before the first attempt's revocation is committed |
| Days pass with the authority down, and ends are days away | Edges lapse, end and are renewed as the model says, also for the mail of replaced phones |
| After every command, in all seeds | A grant's previous edition ends no later than its present one |

**Left out.** Overlaps of two replacements, of `--broken` or a grant with a revocation, and of a typed grant with a roster: one of their orders is a refusal, and the authority takes the safer part of each.
The repeat of a replacement, which the command decides. While days pass, releases and renewals for a revoked phone that has no successor. Direct tests cover those.

**What it found** in the fixed code is in [the entry on outdated plans](bugs/permit-6-planned-then-applied.md). It also showed that an ended mission's edges stayed held when its end was moved after a restore,
that a new phone's grant forgot the limit of the one before it, and that edges were reported as reopened although their mission was over.

Of the eventful seeds 100,000 to 104,999, four disagreed. One was [a repeat that said done too early](bugs/permit-3-repeats-said-done.md), and three were [permit-27](bugs/permit-27-model-disagrees.md).

## Further seeds

The model now keeps the terms of releases, and demands that `--talk none` or a new end is refused for a mission with no member and no rule. The authority's answer had depended on whether a restore had forgotten that mission.

Of the seeds 200,000 to 209,999, eight disagreed, and of 300,000 to 319,999, four. All twelve agree now.

| seed | what was wrong |
| --- | --- |
| 200835 | A file's rows were judged partly before a roster and partly after. Grants now wait for the changes to missions that are ahead of them |
| 204976 | A non-member's leaving took no release back, though it kept a new one from being made |
| 209269 | A regranted edge took over the limit of its revoked grant |
| 311453, 312873 | A renewal was planned before a `grant sync` and applied after it. It now takes turns with syncs, up to its first entry |
| 317601 | `mission set` found no mission between a roster's leavers and its joiners. It now waits for the roster |
| 201983, 202974, 311023 | The model: it did not hold a withdrawn edge that had lapsed, and changed a revoked one |
| 205130, 206181, 206607 | Not traced. They agreed after the mending of the others |

Of 320,000 to 324,999, one disagreed, and is [mended](bugs/permit-35-issued-by-after-restores.md). Of 330,000 to 349,999, four did. [Two are mended](bugs/permit-52-issued-by-missed-a-renewal-under-way.md), and [338624](bugs/permit-53-release-outlives-repeated-leaving.md) and [343128](bugs/permit-54-joining-amid-a-roster.md) were traced later.

Of 350,000 to 369,999, four disagreed, and agree now: [353824 and 356512](bugs/permit-55-issued-by-finds-too-much.md), 356668, where the model itself panicked on an index, and [368253](bugs/permit-56-repeated-release-says-done.md).

Of 400,000 to 413,999, two disagreed, and the model was wrong on both. One was [406869](bugs/permit-56-repeated-release-says-done.md).
In 413610 a leaving fell amid the roster that added the leaver, so two of her edges were never made, where the model had them held and empty. A later preview then did not count them as reopened.
The model now forgets a held edge of an overlap's joiner if no relay has a grant for it.

The 20,000 seeds from 420,000 all agreed, on the model as it was before that last mending. With about one disagreement in 17,000 over both runs, further ones are to be expected.

## It finds the old bugs

The model cannot be built on the old code, whose gate and grants lack what it reads. So each old habit was put back for a run of eventful seeds. Without any, the first 200 agree.

| habit | bugs | seeds that disagree |
| --- | --- | --- |
| Commands take no turns, and act on outdated plans | permit-4, 6 | 4 of 200 |
| A file's rows are not judged when they are applied | permit-6 | 0 of 200: grants now wait for leavings, so only a file in several entries needs that |
| A repeat waits for no earlier attempt | permit-3 | 88 of 200 |
| Relays are told no earlier end | permit-1, 18 | 66 of 200 |
| A sync spares an explicit grant behind a rule | permit-2 | 3 of 200 |
| Renewals pass earlier phones by | permit-8 | 16 of 200 |
| A renewal follows a mover | permit-5 | 4 of 200 |
| A resumption lifts every cause | permit-10 | 5 of 200 |
| A release reaches one who no longer leads | permit-7 | 10 of 1,000 |
| A new phone is not named in a suspension | permit-26 | 3 of 1,000 |
| A release extends a grant | permit-27 | 1 of 200 |
| A mission key's leaver has no last reports | permit-28 | 0 of 1,000. Only its direct tests find it |
| A grant knows only its last issuer | permit-33 | 3 of 200 |
