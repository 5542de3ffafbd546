# phone-59: a store that has lost its first page is refused (open)

**Found** while fixing [phone-2](bug-phone-2-unreadable-item.md), of which it is the rest.

**How it shows.** Every call fails with `damaged`, and the phone has to be replaced. It signs for nothing more.

**No fix was built.** That page has SQLite's header and the schema, so SQLite reads nothing without it. Mending would take a reader of raw pages, which must first prove the file's format and key,
since a store that is refused is not touched.
A wipe that is cut short also leaves zeros at the start and whole records behind them. So a wipe must first leave a mark, or mending would bring that device back.

**Test.** The scene `test_a_lost_first_page_of_the_store_is_mended` is expected to fail.
