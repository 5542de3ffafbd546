# permit-713: giving a mission `--members` destroys an outsider's accepted order (open)

**Found by** an independent tester of clients' histories.

**How it showed.** A server that is no member sends to a mission by an explicit grant, and the order is accepted. `mission set --members all` or `zone:north` follows, with the recipient still a member and the edge still open. He gets a `not_member` notice in place of the order. The orders of a lead and of a plain member come.

**Cause.** From reading: a grant lists a filled mission only if its sender leads it. `Gate::check_order` takes an order that its grant no longer lists for one whose joining a restore has lost. The fix of [permit-207](permit-207-change-of-lead-destroys-orders.md) saves only what was admitted as a member's order.

**Open.** No fix has been tried.

**Test.** `test_filling_a_mission_destroys_an_outsiders_order.py` is expected to fail.
