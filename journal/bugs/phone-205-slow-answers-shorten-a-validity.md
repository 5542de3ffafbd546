# phone-205: slow answers shortened a validity

**Found by** the fleet's driver on [a starved machine](../starved-driver.md#the-early-expiry).

**How it showed.** Bundles were signed with up to 24 s too little, and both ends heard *expired*.

**Cause.** The device counts from the earliest that an answer allows. One slow answer after some time offline dated all that was queued until the next, ten minutes later.

**Fix.** While the time rests on slow answers, a bundle waits undated and the device asks again. A prompt answer gives it its whole validity. After three slow ones, or a stale relay's, it takes the early date and is marked unsure, so nobody hears *expired*.

**Tests.** `a_prompt_answer_after_slow_ones_gives_a_bundle_its_whole_validity` and `a_slow_answer_shortens_nothing_that_is_queued_after_it`.

**Cost.** Where every round trip takes over 2 s, a burst of bundles waits for one more greeting, and the first for up to three.

**Still open.** If every answer is slow, nothing tells a slow way there from a slow way back, and the later date would break P3 in the first case. `slow_answers_shorten_no_validity` is expected to fail.
A server with failover still dates at once, since a bundle without a close time makes it give up tickets from that span.

**Review.** Read, and its slow answers were among the random courses of [phone-360](phone-360-pause-after-a-fast-boot.md), where they revived nothing.
