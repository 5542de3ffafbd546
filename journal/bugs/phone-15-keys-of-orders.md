# An idempotency key could be used again for an order

**Found by** independent testers of the clients and of histories.

**How it showed.** One key went with orders to two missions and a bundle by name, each with other text. All three were delivered.

**Cause.** An order's key had its mission's name put in front. That was meant, and a test demanded it, but the manual promises one set of keys.

**Fix.** An order is listed under its plain key too. The longer one stays, since recipients know a standby's repeat by it.

**Tests.** `contacts::a_mission_is_its_reachable_members_and_a_repeat_keeps_those_of_the_first_attempt`, which now demands the refusal.

**Cost.** A program that used one key for several missions must give each its own. Keys of orders from an earlier release are still known only with their mission.
