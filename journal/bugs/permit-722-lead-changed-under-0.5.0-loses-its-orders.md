# permit-722: the waiting orders of a lead who stepped down under 0.5.0 are lost

**Found by** an independent tester of the upgrade. Rank 2.

**How it showed.** Under 0.5.0, a filled mission's lead gave an order and then stopped leading. A member came for it only after the upgrade. The accepted order ended as `not_member`, though both were members.

**Cause.** permit-207's fix keeps such an order by its grant's `not_led`, which 0.5.0 never wrote. The upgrade does not issue a former lead's grants again.

**Fix.** The entry in which the authority first notes an inherited fill also issues anew the grants of that mission's named members, as a change of fill does.

**Test.** `test_lead_changed_under_0_5_loses_its_waiting_orders.py`.

**What is left.** A member who collects before those grants have reached the relay still loses the order, as under 0.5.0.

**Cost.** Once after the upgrade, a new edition of each grant from or to those members.

**Since 0.7.0.** What was left is ended by [stored grounds](../stored-grounds.md).
