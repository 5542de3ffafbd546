# truth-53: a backup sends what was given up, through a custodian that missed that (open)

**Found by** reading the fixes for truth-8 and truth-41. We then showed it on the real programs.

**How it shows.** A relay is down while a phone gives a bundle up as `no_grant`, or is put back to a disk from before the phone cancelled an order. The other relays are down when the phone is restored.
The bundle then goes on a new grant, or the order to someone who has joined.

**Cause.** One custodian keeps the note and passes it on, and nothing waits for that. A backup believes the first Welcome that it gets.

**Not fixed, and no code was tried.** `no_grant` would have to wait for two zones' disks, and a phone for two custodians' word before it uses a new grant. No phone knows that it is restored, so all would wait.

**A wrong guess.** With a relay merely down, the order's cancellation stayed *pending*, so the application was told nothing untrue.

**Tests.** `test_a_bundle_that_was_given_up_does_not_go_through_custodians_that_missed_it` and `test_a_cancelled_order_does_not_reach_a_joiner_through_a_custodian_that_missed_it` are expected to fail.
