# roster-1500: a default lead kept in a leaver whom the directory parks in a new unit

**Found by** a review of the unattended sync, on `postern dev`. No release had it.

**How it showed.** A directory leaves a leaver's status alone, and moves her to a new department. With `--default-lead`, the sync made that mission under the desk, and exited with 0. She lost her old mission, but got what the desk sent her, and was never revoked.

**Cause.** A default lead waived the guard for movers, since a new department was to need nobody. Her row is the same as that of the first mover to a new team.

**Fix.** Nothing in the file can tell the two apart, so the operator must. After the first roster, no mission gets a sync's defaults unless `--new-mission` names it, or says `*`. That goes for a joiner's mission too, since nothing guards one that exists. The refusal suspends those who would move there, with or without defaults. It leaves them out if they would take the count past the guard, which would else free the sure leavers too.

**The price.** A job without `--new-mission '*'` stops at each new team until someone has looked, and its movers wait. As with any refusal, more movers than may leave in a day are not suspended, and `status` shows the refusal.

| other option | why not |
| --- | --- |
| A list of words such as `Offboarding` and `Ausgeschieden` | The first fix. It missed `Pool 9`, and every language that it lacked |
| Trust a new mission that has a lead of its own | A leaver keeps her job title |
| Keep only those rows out, and apply the rest | Kinder to the others, but rows are sorted before the request's options have come. It would need a second pass over all that a row notes |

**Tests.** `a_new_unit_of_any_name_gets_no_default_lead_unasked_and_its_movers_are_held`, `a_new_team_keeps_no_leaver_from_being_held_and_only_the_first_roster_founds_unasked`. `model::month` now passes `*`, and half of its seeds first try each night with the leaver parked and without it.
