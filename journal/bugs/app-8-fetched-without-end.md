# app-8: what did not fit on the disk was fetched without end

**Found by** an independent tester of the web app.

**How it showed.** With 3 MB free, a file of 8 MB cost about 200 MB in 30 s. Plain mail looped too.

**Cause.** The store tried for room by making its files longer. A quota counts that, so the app's own tests passed. A disk gives a hole no blocks, so the answer was always yes, the write failed, and the device dialled again.

**Fix.** The store writes zeros to both files in turn, and cuts them off before any sync. What it finds holds for 15 s, or until a write fails.

Until now one file always ended where the log does, which is how a start tells a torn end from damage. So a synced mark follows the log while both are longer.
To write twice as much to one file would need no mark, but a browser may keep for that file the quota that the other needs.

**Not chosen.** To wait longer after each failure still fetches for ever. To learn the room only from a failed write lets half a file take all of it, and leaves none for an order.

**A wrong guess.** Steps of a quarter were too coarse: `a_transaction_that_keeps_within_the_room_fits` failed, since too little room was found. They are a thirty-second.

**Tests.** `test_file_that_does_not_fit_is_fetched_without_end.py` and `test_mail_that_does_not_fit_is_fetched_without_end.py`, on a small tmpfs. `a_try_for_room_that_loses_power_leaves_the_store_whole_and_no_longer`.

**Cost.** Zeros for twice a file's size before it is stored, and 16 MB more for one that comes. That was not timed. While something waits for room, the disk is full for a moment every 15 s, or less often if the try is slow.

**Review.** A file of 200 MiB was stored, and another fetched. On a disk of 256 MiB, one of 60 MiB was stored in 7 s (0.5.0: 6 s, one run each on a busy machine). One of 150 MiB was refused, and an order still came.
