# budget-820: a phone greets a doubted relay once each round trip, past its budget

**Found by** the simulator, seed 6110000570 of commit c6bbf0ad. It was not shown on real programs.

**How it showed.** A `sync` with a budget of 29,479 bytes had used 48,927 when the check stopped it. The phone sent a Hello as soon as the last was answered, every 4 ms.

**Cause.** A stale relay had stored bundles, so they waited for a fresh lease. The relay then showed one whose time the phone doubted. What waits for a lease asks for one at once, whatever the budget, unless the relay is stale. A doubted lease is neither stale nor fresh, so each answer brought the next question, until the proof came. That takes up to 1.5 s.

**Fix.** Only a relay whose last lease was fresh is asked at once. A doubted one has been challenged, and its proof brings the lease.

**Wrong guesses.** Each Hello named an older directory than the one just sent. That is as it should be: nothing is taken from a doubted relay. The faulty condition is older than the work on rebooted phones in [phone-760](phone-760-rebooted-phone-in-an-outage.md).

**Test.** `old_leases::what_waits_for_a_lease_does_not_greet_a_doubted_relay_once_each_round_trip`, in the device's rules.

**Cost.** None.
