# `sync` said *done* with mail left

**Found by** an independent tester of the clients.

**How it showed.** While one thread collected, another called `sync(collect=False)`. The first was *done* with 0 of 5 bundles. A `sync` that `close` ended said *out of bytes*, with no budget. After a wipe, other processes said `damaged`.

**Cause.** The client had one mode and one budget, which each call overwrote, and a waiter took any offline mode for a spent budget. Reads outside a transaction never looked for a wipe.

**Fix.** Each call is a record with its own mode, limit and answer (`client/syncs.rs`), judged after every poll. The link does what the most demanding one asks, within the budget that ends first. Every read looks for a wipe.

**Tests.** `applications::each_sync_has_its_own_answer` and `a_wipe_is_of_the_folder_that_was_opened`.

**Cost.** When one call's budget ends, the others dial again.
