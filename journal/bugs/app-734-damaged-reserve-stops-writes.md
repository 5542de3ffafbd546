# app-734: damage to both copies of the reserve stopped every write (open)

**Found by** an independent tester of the clients, who tried [app-453](app-453-a-bad-block-in-each-file.md). Rank 3.

**How it showed.** The first file has an unreadable block, and the second noise in another. Both lie in the reserve of 256 KiB, which is most of a young store and holds only zeros. The app opens, says "This phone cannot save new messages", and takes no write, also after a restart.

**Cause.** By reading, `Value::compare` in `crates/app-store/src/log.rs` has a value that is whole in neither file copied from the first. `mend` cannot read that, and comes before each write.

**Open.** No fix has been tried.

**Test.** `test_damaged_reserve_stops_every_write.py` is expected to fail.
