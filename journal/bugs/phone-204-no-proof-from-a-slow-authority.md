# phone-204: a rebooted phone got nothing from a slow authority

**Found by** an independent tester, from simulator seed 7310004346.

**How it showed.** With syncs of 2 s at the authority, a phone that had booted with a wrong clock got no mail in 15 s.

**Cause.** It gave each relay 1.5 s to prove the time, and dropped its challenge for the next relay, which it doubted as much.

**Fix.** A relay that follows a doubted one, and does not call itself stale, also gets the time for which a lease stays fresh.

**Tests.** `test_rebooted_phone_gets_nothing_from_a_slow_authority.py`, and `the_second_relay_that_is_doubted_gets_as_long_as_a_slow_authority_takes`.

**Cost.** Two relays that both cannot prove their time hold such a phone up for that much longer.

**Review.** Only read.
