# phone-55: a budgeted sync said done by what it had asked long ago

**Found by** a reviewer of the fix for [phone-46](phone-46-small-budgets-never-done.md), which caused it.

**How it showed.** One small `sync` ran out of bytes. Later all 60 recipients signed, and the application synced until done. It had 20 of the receipts.

**Cause.** The edges that an earlier budget had asked about counted as asked, however long ago that was.

**Fix.** The store notes when a budget ended. After a pause of over a minute the lap goes on, so that no edge starves, but only the next lap counts.
Demanding a lap without news was dropped on paper: it doubles the calls, and misses receipts that are all on the early edges.

**Test.** `progress::a_budget_is_not_done_by_what_was_asked_long_ago`.

**Cost.** A phone that makes one call now and then, with a budget too small for all its edges, gets its receipts in turn and always hears *out of bytes*.
After a shorter pause, a receipt can still wait for the next call: only a clock can tell a pause from a loop.
