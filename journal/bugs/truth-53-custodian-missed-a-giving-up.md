# truth-53: a backup sent what was given up, through a custodian that had missed that

**Found by** reading the fixes for truth-8 and truth-41. We then showed it on the real programs, and the simulator met it in seed 60010574.

**How it showed.** A relay was down while a phone gave a bundle up as `no_grant`, or was put back to a disk from before the phone cancelled an order. The other relays were down when the phone was restored.
The bundle then went on a new grant, or the order to someone who had joined.

**Cause.** One custodian kept a note of the time and passed it on, and nothing waited for that. A backup believed the first Welcome that it got.

**Fix.** The time is gone. A phone has its own custodians keep a mark for each such bundle, and says `no_grant` or *cancelled* only once two zones have fsynced it.
Before a bundle goes under a grant for which it was not queued, the phone asks two whole custodians for its marks. See `outbox/given_up.rs` and `evidence/give_ups.rs`.
A cancelled bundle whose edge has ended gets a mark too. Relays of 0.3.0 would have taken the old note for an empty wake token, and carry a mark as a cancellation.

**Tests.** The scenes `test_a_bundle_that_was_given_up_does_not_go_through_custodians_that_missed_it` and `test_a_cancelled_order_does_not_reach_a_joiner_through_a_custodian_that_missed_it`,
`a_backup_does_not_send_what_its_original_has_given_up`, and `a_custodian_that_is_alone_answers_nothing_about_what_was_given_up`.

**What failed.** The first version kept 10,000 marks and counted them for each frame. The tests of what one device can cost a relay refused both. It also dropped its open questions whenever another process wrote to the store, so a busy one could starve them.

**Dropped on paper.** Folding the marks past the limit into one time, which would bring truth-51 back for phones that were never restored.

**Cost.** One more exchange with two custodians before those words, and before a bundle that was queued ahead of its grant or for a joiner. The words wait while only one custodian runs, and such a bundle while only one is whole.
Past 4,000 marks a bundle ends as *unknown*, and an order's cancellation stays *pending*. A relay of 0.3.0 keeps no marks, and the first zone to be upgraded answers alone.
