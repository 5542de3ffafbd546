# custody-851: a standby's cancellation leaves the primary's payload at the relays (open)

**Found by** a reviewer of the fix for [custody-692](custody-692-fence-without-a-position.md). Rank 3.

**How it shows.** A standby repeats an order of 900 KB, and cancels it once it is accepted. It is *cancelled*, and nothing is handed over. But 30 s later all three relays still held the payload.

**Cause.** The fence has the repeat's position, so relays look only there. The primary's copy is at another, and keeps the body that both share.

**No fix was tried.** Relays would search the edge for such fences too. But the standby does not know that there is another copy, so that would be for each cancellation on an edge with several runs, and again at each merge ([custody-623](custody-623-late-pieces-stay.md)).

**Test.** `test_a_standbys_cancellation_frees_the_payload`, with a repeat that has left, is expected to fail.
