# An outsider's waiting bundle showed as an order once he had joined

**Found by** an independent tester of the fix for permit-17.

**How it showed.** `hq` sent to a mission from outside it, and then joined. The recipient saw the bundle as that mission's order, with its old time.

**Cause.** The recipient went by the grant at collection, and not at queueing.

**Fix.** The authority keeps when a sender that has grants first joins a mission, and its older grants say so. The recipient shows no mission on a bundle that may have been queued before.

**Tests.** `an_outsider_writes_to_a_mission_but_gives_no_orders_in_its_name`, and the regression scene.

**Wrong turns.** A mark by the sender would be exact, but release 0.3.0 refuses envelopes with a flag that it does not know. The membership's own date changes when its holder becomes a lead.

**Cost.** On an edge that is older than the joining, a new member's order shows no mission if its phone cannot tell that it was queued afterwards, as after a restart offline. Joinings from before 0.4.0 are not known.
