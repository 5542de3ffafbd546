# file-34: many senders' files stop another's urgent order

It is what is left of [file-7](file-7-files-use-up-the-share.md), and an independent reviewer of that fix has shown it.

**How it shows.** On disks of 160 MiB, seven senders' films wait for offline phones. An eighth's urgent payload of 2 MiB stays queued, with the text behind it. With five senders it passes.

**Cause.** Each sender's files take half of the room that is left for large bodies, and none of it is kept for bundles.

**Fix.** No piece takes the last quarter of that room. Towards it, the room for files shrinks twice as fast as what is free. A co-custodian's want of it counts too, whoever the sender is. That also ends file-40.

**Not chosen.** A plain floor. By the arithmetic, two senders would reach it and stop everyone's files. Shrinking every share by a quarter would refuse files that fit today.

**Cost.** Files stop at three quarters of that room, and `status` then calls the disk crowded.

**Tests.** `test_many_senders_files_stop_an_urgent_order.py`, `test_several_senders_files_keep_a_long_order_out.py`. The second's set-up no longer waits two minutes for each file that finds no room.

**Review.** Unequal disks showed [file-412](file-412-one-small-disk-stops-all-files.md). `status` named the crowded relay and its largest sender.
