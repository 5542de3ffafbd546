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
The repeat of a replacement, which the command decides. While days pass, releases of held mail, and renewals for a revoked phone that has no successor. Direct tests cover those.

**What it found** in the fixed code is in [the entry on outdated plans](bug-permit-6-planned-then-applied.md). It also showed that an ended mission's edges stayed held when its end was moved after a restore,
that a new phone's grant forgot the limit of the one before it, and that edges were reported as reopened although their mission was over.

Of the eventful seeds 100,000 to 104,999, four disagreed. One was [a repeat that said done too early](bug-permit-3-repeats-said-done.md), and [three are open](bug-permit-27-model-disagrees.md).
