# permit-207: a change of a filled mission's lead destroyed accepted orders

**Found by** an independent tester of the operator's tools.

**How it showed.** After `mission join everyone hq --no-lead`, hq's accepted orders ended as `not_member`, though nobody had left.

**Cause.** One list in a grant said both which orders the edge admits and who is a member. Only a lead's grant named a filled mission, so the gate took a demotion for a joining that a restore had lost.

**Fix.** A grant's `not_led` lists the filled missions that both ends are in and its sender does not lead. It admits nothing. It keeps alive only an order that was admitted as a member's.

**Tests.** `test_change_of_lead_destroys_accepted_fleet_orders.py`. `model::filled` checks that no order between members is destroyed, and that only leads give orders.

**Not chosen.** Keeping the tag, with a field that forbids new orders: a relay of 0.5.0 would ignore that, and let the former lead command. As it is, such a relay only behaves as before. A time of the demotion: it needs a card, and destroys what is accepted while the new grant travels.

**Cost.** About 11 bytes on each grant between two members of a filled mission.
