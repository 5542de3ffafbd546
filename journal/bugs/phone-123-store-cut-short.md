# phone-123: a store that was cut by a page was refused

**Found by** an independent tester of the clients.

**How it showed.** `device.db` lacked its last page, and every call failed with `damaged`, though a copy of each record was there.

**Cause.** SQLite refuses a file that is shorter than its header says, before the key can be proved.

**Fix.** None of its own. We had listed it as open, and its scene then passed with the fix of [phone-59](phone-59-lost-first-page.md). By reading, the new first page of that fix has SQLite go by the file's length. So a cut counts as a lost first page, and is mended only where the proof on the copy holds. Otherwise the store is refused and not touched, which the README lists with the rest of phone-59.

**Test.** The scene `test_a_store_that_is_cut_by_one_page_is_mended`, seen to fail before that fix.
