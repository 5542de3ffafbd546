# roster-1500: a default lead keeps in a leaver whom the directory parks in a new unit (open)

**Found by** a review of the unattended sync, on `postern dev`.

**How it shows.** A directory leaves a leaver's status alone, and moves her to a department such as `Offboarding`, `To be deleted` or `Ausgeschieden`. Without `--default-lead`, the sync stops and asks for `--new-mission`. With it, the sync makes that mission under the desk, and exits with 0. She loses her old mission, but gets what the desk sends her, and is never revoked. Names that Postern knows, such as `Leavers`, still stop the run.

**Cause.** `are_led` in `roster_sync.rs` waives the guard for movers, since a new department must need nobody. No list of words tells a new department from a place for leavers.

**Way out.** Add `word."department"."Offboarding" = "left"` to the mapping.
