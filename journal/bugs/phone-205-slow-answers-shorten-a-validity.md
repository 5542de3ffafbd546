# phone-205: slow answers shortened a validity

**Found by** the fleet's driver on [a starved machine](../starved-driver.md#the-early-expiry).

**How it showed.** Bundles were signed with up to 24 s too little, and both ends heard *expired*.

**Cause.** The device counts from the earliest that an answer allows. One slow answer after some time offline dated all that was queued until the next, ten minutes later.

**Fix.** While the time rests on slow answers, a bundle waits undated and the device asks again. A prompt answer gives it its whole validity. After three slow ones, or a stale relay's, it takes the early date and is marked unsure, so nobody hears *expired*.

**Tests.** `a_prompt_answer_after_slow_ones_gives_a_bundle_its_whole_validity` and `a_slow_answer_shortens_nothing_that_is_queued_after_it`.

**Cost.** Where every round trip takes over 2 s, a burst of bundles waits for one more greeting, and the first for up to three.

**With failover** a bundle was still dated at once, so one slow answer shortened it, and both ends heard *expired*. Its time among the tickets is now fixed at once, and only its expiry waits. To let both wait would mark a newer ticket `late` behind it. `prepare` and the gateway ask for a quicker answer before they turn a validity into a deadline.
Tests: `a_slow_answer_shortens_nothing_that_is_queued_after_it`, and `a_servers_bundle_that_waits_for_its_expiry_keeps_its_turn_among_the_tickets`. The scene `test_a_slow_answer_shortens_no_later_ticket` shows it for `prepare`.

**What no device can fix.** Take a link whose every round trip takes 7 s. In one course the way there is slow. In another the way back is, and the phone booted 7 s later. Every frame and every clock reading is the same in both, at the phone and at the relay, so both sign one expiry. P3 forbids that it is after the first course's, and it is then 7 s short in the second.
`a_slow_way_there_and_a_slow_way_back_look_the_same_and_need_different_expiries` plays both, and `slow_answers_shorten_no_validity` stays expected to fail. So the promise keeps this one limit.

**Review.** Read, and its slow answers were among the random courses of [phone-360](phone-360-pause-after-a-fast-boot.md), where they revived nothing. A second reviewer read the failover half and the proof. The proof holds for a device that has only its monotonic clock and that link.
