# An outsider's bundle passed for a mission's order

**Found by** an independent tester of field use.

**How it showed.** A driver who was never in `ridge`, with one grant to a member, ran `send --mission ridge`. The member got it with `"mission": "ridge"`.

**Cause.** A grant takes orders for its recipient's missions, so that a dispatcher outside them can write. The recipient showed whatever tag the sender had written.

**Fix.** The signed grant says which of those missions its sender has never been in, and the recipient shows no mission on such a bundle. The bundle keeps its tag, so a leaving still stops it.
A joining issues the joiner's grants again, and so does the first start on 0.4.0 for outsiders' grants.

**Tests.** `an_outsider_writes_to_a_mission_but_gives_no_orders_in_its_name`.

**Wrong turns.** The first version read a record for each renewal of an incoming grant, which a test of dispatch servers forbids. It is kept in memory now.

**Cost.** An application that sorts a dispatcher's orders by mission needs that dispatcher in the mission. A recipient on 0.3.0 still shows the tag, and an updated one may until the grant's next edition.
