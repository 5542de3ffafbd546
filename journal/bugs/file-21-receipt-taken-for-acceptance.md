# file-21: a sender destroyed its own file after a cut between zones

**Found by** an independent tester of links.

**How it showed.** A zone is cut off while a file flows, and the recipient goes offline. The file is *accepted*, and then `damaged` at both ends.

**Cause.** A receipt raised the count of accepted pieces. The relay that was cut off was alone in having both piece and receipt, so the sender skipped that piece in the next zone. Two custodians then lacked an accepted piece, which is the proof of a loss.

**Fix.** Only *stored* makes a piece accepted. And a hole at a piece that the recipient has signed for is no loss, which also covers the counts that 0.5.0 has stored.

**Not built.** The second half alone. *Accepted* would still have rested on one zone.

**Cost.** After a failover a sender may upload again what the recipient has, up to its window of 16 MiB.

**Tests.** `test_a_file_outlasts_a_short_cut_between_zones`, `a_piece_that_is_only_signed_for_is_neither_accepted_nor_lost`.
