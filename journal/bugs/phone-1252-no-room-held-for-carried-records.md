# phone-1252: no room is held for records that a merge carries (open)

**Found by** reading `device-store/src/sqlite.rs`. It has not been seen to happen.

**Cause.** Only `add_batch` holds the room for a later merge. A transaction that ends with a merge can carry scattered records without that, until the next write makes a batch. If the disk goes from a gigabyte free to full in between, every write must first merge them all, and may lack the room. Nothing is lost.

**Open.** `merge` should carry only if `hold_room` succeeds, and otherwise sweep all.
