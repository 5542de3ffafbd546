# restore-90: a node from an earlier history won an election (open)

**Found by** `one_node_from_an_earlier_history_rolls_nothing_back_however_high_its_terms`, which failed once on a busy machine and passed three more runs.

**How it shows.** All three nodes are wiped and recover, and the signing key is rotated. One node's data is then put back from before the wipe. It joined, and led with its higher term. The relays proved its log old, so nothing was delivered meanwhile, but the newer key was lost and `status` asked for `rotate-key`.

**Cause.** Not traced. The node did not set its log aside in `histories::choose`. It may have heard only the peer that had yet to apply a checkpoint, since one answer is enough to start.

**No fix has been tried.** Voters could refuse a candidate whose last checkpoint is far behind their own.

**Test.** None that fails at will. That test can fail by chance until this is fixed.
