# custody-213: a backlog was refused by each relay in turn

**Found by** an independent tester of the relays' links.

**How it showed.** On thin links between zones, phones uploaded up to 3.6 times their mail.

**Cause.** A relay whose link to a peer was full could only refuse an envelope or drop a chunk. The phone then began again at the next relay, which was no better off.

**Fix.** The relay stops reading from the sender until the link has room (`accept/slowing.rs`). It begins at 32 MiB of waiting frames, or 8 MiB in the socket's queue, and refuses only at 48 and 24. Five phones with 15 MiB each now upload 15 each across thin links.

**Tests.** `test_backlog_is_uploaded_to_every_relay_in_turn.py`, `test_forwarder_drops_uploads_in_silence.py`, and `backlogs::` in the relay.

A first form of that test also wanted all stored once the link became endlessly fast. A quarter was then refused for want of a second zone, probably by the peers' stores. We did not trace it.

**Cost.** A slowed phone's receipts and pings wait too. A link can take 16 MiB more memory.

**Left.** A custodian cannot slow a forwarder's link for one sender, so several forwarded backlogs of over 48 MiB in all are still refused as *busy*. A chunk that a custodian itself turns down, as with a disk that is far behind, is still told of only with its envelope.

**Review.** The relay also pauses a phone that has no part in the backlog. Beside forwarded backlogs in every zone, its short urgent orders took 0.3 s, against 0.1 s before the fix. It was never stopped.
