# phone-123: a store that is cut short is refused (open)

**Found by** an independent tester of the clients.

**How it shows.** `device.db` lacks its last page, and every call fails with `damaged`, though a copy of each record is there. The store is not touched.

**Cause.** SQLite refuses a file that is shorter than its header says, before the key can be proved.

**No fix has been tried.** The file could be lengthened with zeros once a copy has proved its key. But such a file is most often an unfinished copy of a whole one, which is better made again than mended.

**Test.** The scene `test_a_store_that_is_cut_by_one_page_is_mended` is expected to fail.
