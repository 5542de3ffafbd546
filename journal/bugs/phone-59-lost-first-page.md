# phone-59: a store that had lost its first page was refused

**Found** while fixing [phone-2](phone-2-unreadable-item.md), of which it is the rest.

**How it showed.** Every call failed with `damaged`, and the phone had to be replaced.

**Cause.** That page has SQLite's header and the schema, so SQLite reads nothing without it.

**Fix.** The page holds no record, and the tables' roots are in the next five. The library makes a new page that names them, and tries it on a copy.
Only if the key is right there, and the rows, their index and the spares agree, does the store get the page. It is then salvaged as after any lost page.
The page lacks one index, so a start that is killed before the salvage leaves a sign for the next.

A wipe that was cut short also left zeros at the start, and whole records behind them. It now writes and syncs a mark first, and erases that last. A marked store is refused.
So is one of an earlier release, whose wipe left no mark: it has no spares.

**Tests.** The scenes `test_a_lost_first_page_of_the_store_is_mended` and `test_a_wipe_that_is_cut_short_does_not_pass_for_a_lost_first_page`, and `damage::` in the device's rules.

**Cost.** A wipe syncs once more.

**Left.** A store is still refused if it loses another page with the first, or both copies of a record: nothing then says what the record held.
So is one that was upgraded while it could not shrink, and has not been rewritten since, as its spares' root can be anywhere.
