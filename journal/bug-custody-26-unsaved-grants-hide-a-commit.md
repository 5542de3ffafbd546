# custody-26: on full disks, waiting grants keep a leaving or a replacement from being answered (open)

**Found by** an independent tester of the fix for custody-8.

**How it shows.** With two or three disks full and a large import's grants waiting in memory, `mission leave` and `device replace` exit with 3, though they are committed. The old phone is revoked, and no invite is printed.

**Cause,** by reading. `relay/src/links/feed.rs` reports nothing as saved while any paper is unsaved, and these commands wait for that before they tell of the commit.

**Not fixed, and nothing has been tried yet.** They could give the commit first, or a restriction's papers could use the reserve.

**Test.** `test_a_leaving_is_answered_while_grants_wait_for_room_on_full_disks` is expected to fail.
