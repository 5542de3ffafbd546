# truth-85: a standby's repeat of the newest order is marked `late`

**Found by** an independent reviewer of the fixes to the outbox.

**How it showed.** A primary was out of reach for an hour. Still offline, it queued keyed order 17, and 3 s later 18, which overruled it. It reconnected, both attempts were noted, and it stopped when only 17 was accepted. The standby repeated both. The recipient got 17 unmarked, and then 18 marked `late`, so 17 counted as the last word.
By reading, about 17 minutes offline are enough, and it came with commit 0b9454e4. It did not show in one run on a build from before that.

**Cause.** The primary signed `counted_times` (`signed_time` in `outbox/dating.rs`), but noted `sent.queued_after` (`outbox/attempts.rs`), which lags by 1% of the time offline: 36 s here, and 14 minutes after a day. So the repeat of 18 was dated before the primary's 17 whenever the two were queued within that lag.

**Fix.** The note has both times. The repeat signs what the first attempt signed, and goes by the early bound for revocations.
One time would not do: the signed one may be past a revocation that came after the queueing.

**Test.** The scene `test_a_standbys_repeat_of_the_newest_order_is_not_late`.

**Cost.** Eight more bytes in each note.
