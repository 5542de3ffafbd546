# custody-851: a standby's cancellation left the primary's payload at the relays

**Found by** a reviewer of the fix for [custody-692](custody-692-fence-without-a-position.md). Rank 3.

**How it showed.** A standby repeats an order of 900 KB, and cancels it once it is accepted. It is *cancelled*, and nothing is handed over. But 30 s later all three relays still held the payload.

**Cause.** The fence has the repeat's position, so relays looked only there. The primary's copy is at another, and keeps the body that both share.

**Fix.** Once a relay has found a bundle at a fence's position, it searches the edge by id too, if another run waits there. It does that only for a fence that is new to its process, since every merge applies the fences again.

**Failed.** Searching as soon as the fence came. A flood of cancellations for positions that do not exist then kept 8.8 MB, past the bound of `a_good_sender_buys_no_unbounded_work`.

**Cost.** Such a cancellation has its edge's queue read twice, at the pace of custody-692.

**Tests.** `a_repeats_cancellation_frees_the_payload_at_its_originals_position`, and `test_a_standbys_cancellation_frees_the_payload`.
