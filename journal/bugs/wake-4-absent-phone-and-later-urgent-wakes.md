# wake-4: one absent phone degraded `status`, and urgent wakes came ever later

**Found by** two independent testers.

**How it showed.** ntfy answers 507 for a phone that it has not seen lately, and `status` said `wakes_failing` for as long as that phone's mail waited. The pause before each urgent wake doubled up to 5 minutes, where the manual says 5 s.

**Cause.** The bridge passed only 404 and 410 on as facts about one subscription. The doubling was meant, but never promised.

**Fix.** It passes 403 and 507 on as 404. A relay still reports trouble if many tokens in a row are unknown. The doubling is gone.

**Test.** `test_one_absent_unifiedpush_phone_keeps_status_degraded.py`, `test_urgent_wakes_come_ever_later.py`. Two older tests asserted the old behaviour, and changed with it: 403 as 502, and 3 wakes for 48 s of urgent mail, now 8.

**Considered and dropped.** Changing the manual would have been a weaker promise.

**Cost.** A phone that stays away can get a push every 6 s, for as long as new urgent mail keeps coming.

**Review.** A service that forbids every push went unreported: wake-400. The new count of wakes is still exact, and is the manual's.
