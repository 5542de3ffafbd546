# app-734: damage to both copies of the reserve stopped every write

**Found by** an independent tester of the clients, who tried [app-453](app-453-a-bad-block-in-each-file.md). Rank 3.

**How it showed.** The first file has an unreadable block, and the second noise in another. Both lie in the reserve of 256 KiB, which is most of a young store and holds only zeros. The app opens, says "This phone cannot save new messages", and takes no write, also after a restart.

**Cause.** By reading, `Value::compare` in `crates/app-store/src/log.rs` has a value that is whole in neither file copied from the first. `mend` cannot read that, and comes before each write.

**Fix.** Where neither file has a value whole, one file's unreadable blocks are filled in from the other. If the value then opens, each file gets the blocks that it lacks.

**Later.** A block that is unreadable in one file and wrong in the other [stops no write either](../rescuing-a-store.md#the-apps-store-app-734).

**Test.** `test_damaged_reserve_stops_every_write.py`, and `a_long_value_with_a_bad_block_in_one_file_and_noise_in_the_other_is_mended`.
