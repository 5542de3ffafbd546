# A forwarder split an upload between two zones

**Found by** an independent tester of the relays' links.

**How it showed.** With one relay down and both other zones 30 ms away, a bundle of 15 MiB was not accepted in 70 s, with up to 74 MiB uploaded.

**Cause.** The forwarder picked the nearest custodian anew for each chunk. A custodian takes only the chunk that comes next, and the sender learnt of that only with its envelope.

**Fix.** The forwarder remembers where each session's long bodies go (`accept/uploads.rs`), for the question about a body, its chunks and its envelopes. If that custodian falls silent or refuses, or the link has
no room for a chunk, the sender is asked once to resubmit, which phones on 0.5.0 understand. The same bundle now takes 15 MiB and 14 to 16 s.

**Dropped on paper.** A margin before changing custodians only makes the change rarer. One custodian for a whole session would keep a gateway abroad after its own zone's relay is back.

**Tests.** `an_upload_stays_with_its_custodian…` in the relay, in which 51 of 60 chunks went astray before, and `test_forwarder_splits_an_upload_between_two_zones.py`.

**What it does not end.** We hoped that telling the sender would also end custody-213. Within a zone, five phones now upload up to 23 MiB for 15 in five runs. Across thin links they still upload up to 43: the question
that follows is refused as *busy*, and the phone begins again at another relay while its chunks wait at the first. The forwarder has to slow the phone down instead.

**Cost.** Up to 4,096 small entries for each session that uploads through a forwarder.

**Review.** The custodian was killed, or frozen, 4 MiB into a bundle of 12 MiB with a file of 6. Both times the phone uploaded 18 MiB, and the file arrived whole.
