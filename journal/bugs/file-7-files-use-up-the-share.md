# file-7: files for offline phones stopped their sender's urgent order

**Found by** an independent tester of devices in the field.

**How it showed.** Films waited for four offline phones. An urgent payload of 2 MiB to a fifth stayed queued, with each text behind it.

**Cause.** Pieces and bundles were in one account. A file grows piece by piece until the share is full, so it left less than one piece for everything else.

**Fix.** A sender's account knows which part is pieces, and so do its co-custodians. A bundle is judged without that part, and a piece by the whole. No piece takes the reserve for small bundles.

**Not chosen.** The first design had pieces stop short of the share, in one account. On paper it fails as soon as a second sender stores something: the share shrinks with the free room, and the first sender's files then fill it after all.
It also takes room from files that fit today.

**Tests.** `test_waiting_files_stop_an_urgent_order.py`, and the relay's `pieces_are_in_their_senders_account_for_files_until_they_go_and_across_a_restart`.

**Cost.** With files and then bundles, one sender can take three quarters of the room for large bodies, where it was half. That is still under half of the disk. Small files wait once that room is full.
A custodian on 0.5.0 still objects as before. The files of many senders together can still fill that room, and `status` then says that the disk is crowded.
