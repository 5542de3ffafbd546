# A suspended member's new phone was left out of orders

**Found by** a reviewer of [the fix for suspended memberships](permit-9-suspension-destroyed-orders.md).

**How it showed.** While `suspend --issued-by` held `ana`'s membership, her phone was replaced. An order to the mission then left her out, and `resume` brought nothing.

**Cause.** Relays know a suspended membership by the phone, and the new one was not named in it. So its grants took no orders for that mission.

**Fix.** The log entry that replaces the phone also makes a revocation that names the new one in each suspended membership. Its grants then take orders, which wait.

**Tests.** The regression scene, `a_suspended_membership_holds_what_names_no_mission_for_each_of_its_phones`, and the model, which no longer excuses such a phone.

**Wrong turns.** Letting its grants take orders without naming it leaked, as the model showed. Naming it was first dropped on paper, for fear that its grant could reach a relay first. But the feed sends a relay nothing until that has saved every pending leaving.

**Cost.** One more revocation number for each such replacement.
