# A suspended member's new phone is left out of orders

**Open.** Found by a reviewer of [the fix for suspended memberships](bug-permit-9-suspension-destroyed-orders.md).

**How it shows.** While `suspend --issued-by` holds `ana`'s membership, her phone is replaced. An order to the mission then leaves her out, and `resume` brings nothing. Release 0.3.0 left out every suspended member.

**Cause.** Relays know a suspended membership by the phone, and the new one is not named in it. So its grants take no orders for that mission.

**Tried.** Letting its grants take them leaked, as the model showed. Naming the new phone in the replacement's revocation was dropped on paper: its grant can reach a relay before that revocation does, and its invite is printed before the commit.

**Test.** The regression scene, which is expected to fail.
