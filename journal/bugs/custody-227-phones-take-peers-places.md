# custody-227: phones took the places of a relay's peers

**Found by** an independent tester of the relays.

**How it showed.** With 64 open files and 170 phones, nothing was accepted after a cut of 2 s between the zones.

**Cause.** At its limit the listener stopped accepting, before it knew who called. A peer waited in the kernel's queue, behind the phones.

**Fix.** Phones and operators may keep all links but a quarter, and at most 256. Beyond that they are reset once their first message shows what they are, so the queue keeps moving, and the log names the limit.
Those that were let in together and no longer fit stay strangers, who make way.

**Dropped on paper.** Only to leave them strangers frees each place once in 2 s, so a peer would time out in the queue.

**Test.** `test_phones_at_the_limit_of_open_files_shut_peers_out.py`.

**Cost.** Up to 256 fewer phones for a given limit. `status` does not name the limit.

**Review.** Only read.
