# permit-30: an outsider's waiting bundle shows as an order once he has joined (open)

**Found by** an independent tester of the fix for permit-17.

**How it shows.** `hq` sends to a mission from outside it, and then joins. The recipient sees the bundle as that mission's order, with its old time.

**Cause,** by reading. `mission_of_order` in `device/src/directory/missions.rs` goes by the grant at collection, and not at queueing.

**Not fixed, and nothing has been tried yet.**

**Test.** `test_an_outsiders_waiting_bundle_is_no_order_once_he_has_joined` is expected to fail.
