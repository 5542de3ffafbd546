# permit-531: no sync ended what an import gave before 0.6.0

**Found by** an independent reviewer of [permit-233](permit-233-import-of-one-row.md), and shown on a log that 0.5.0 wrote.

**How it showed.** A lead whom an import had appointed stayed in a filled mission when the roster dropped her there. So did the member of an import of one row. The sync said nothing.

**Cause.** Those releases logged the first as `mission join` and the second as `device add`, and a sync keeps what is given by name.

**Fix.** Entries of 0.6.0 now bear a mark, unless a command of 0.5.0 has sent the joining. An unmarked appointment counts as an import's if one can have made it: a file added the device to that very mission, and it had no phone yet. A sync ends that, and shows it in its preview.

An import of one row left exactly what `device add` leaves. Each sync that does not list such a place names it, until `mission join` confirms it or `mission leave` ends it.

**Not chosen.** To end those too. `device add hq --mission alerts` is how a commander's phone is set up, and the first nightly sync would destroy its waiting orders.

**Tests.** Three in `permissions::old_data` failed without the fix, and a fourth guards the confirmation.

**Cost.** An imported member who was made a lead by name before her phone joined needs `mission join` once more, if the roster does not list her there.

**Review.** A reviewer upgraded a live network from 0.5.0. A sync ended an imported member and an imported lead whose phone was replaced, kept two leads by name, and named the single row, which is permit-675.
