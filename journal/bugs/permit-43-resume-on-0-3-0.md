# The new command let an authority on 0.3.0 resume a missing phone

Since [the floor](../floor.md) such a program is refused, and the scene is gone.

**Found by** an independent tester of the operator's tools. After `suspend --device ben` and `suspend --mission ridge`, `resume --mission ridge` let `ben` collect.

It is one case of [permit-32](permit-32-more-that-0-3-0-misreads.md), which has the cause and the fix. The regression scene shows it.
