# permit-675: a sync keeps a place that an import of one row gave before 0.6.0

**Found by** the fix of [permit-531](permit-531-old-imports-outlast-every-roster.md), as what it left.

**How it showed.** The device stays in that filled mission, though the roster does not list it there. Each sync names it, until `mission join` or `mission leave` settles it.

**Why we believed that no fix exists.** Before 0.6.0 such an import left exactly the records that `device add` leaves. A sync must end the one place and keep the other.

**What failed.** We let a sync end both. The test then passed, and so a phone that was set up by `device add hq --mission alerts` would drop out with the first nightly sync, which destroys its waiting orders. That is no safe default: a loss that nobody can undo takes the place of a membership that an operator gave, and that each sync names.

**Fix.** That proof weighed only keeping and destroying. The place is now held: see [Doubt holds mail](../doubt-holds-mail.md). The tests are in `crates/authority/tests/logic/permissions/old_data.rs`.
