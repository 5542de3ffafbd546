# roster-1500: a default lead keeps in a leaver whom the directory parks in a new unit (open)

**Found by** a review of the unattended sync, on `postern dev`.

**How it shows.** A directory leaves a leaver's status alone, and moves her to a new department. With `--default-lead`, the sync makes that mission under the desk, and exits with 0. She loses her old mission, but gets what the desk sends her, and is never revoked.

**Cause.** A default lead waives the guard for movers, since a new department must need nobody. Her row is the same as that of the first mover to a new team, but for the name.

**What is fixed.** A sync with defaults makes no mission unasked whose name suggests leavers, such as `Offboarding`, `To be deleted` or `Ausgeschieden`, also for a joiner. The refusal suspends those who would move there, since it would else leave them their old missions' mail.

**What is open.** A name that says nothing, such as `Pool 9`, or one in a language that the list lacks. The way out is `word."department"."Pool 9" = "left"` in the mapping.

| other option | why not |
| --- | --- |
| Hold every mover to a new mission, or to one with no joiner | It closes the bug, but an honest new team then needs a person, which `model::month` forbids |
| Trust a new mission that has a lead of its own | A leaver keeps her job title |
| Widen the words that the file's reader knows | Its refusal holds nobody, and it would stop jobs that have no defaults |

**Test.** `a_new_unit_that_may_be_for_leavers_gets_no_default_lead_unasked_and_its_movers_are_held`, for the part that is fixed.
