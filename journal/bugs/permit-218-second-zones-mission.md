# permit-218: `everyone-south` was refused as a slip of `everyone-north`

**Found by** an independent tester who followed the manual.

**Cause.** `mission set` makes no mission whose name is two letters from another's, so that a mistyped narrowing is not called done.

**Fix.** Two missions are no slips of each other if they fill from different zones, and their names differ only by those.

**Dropped on paper.** To pass any name that comes with another `--members` would make `fleat --members zone:north` a new mission, and leave `fleet` as wide as it was.

**Test.** `test_second_zones_mission_is_taken_for_a_slip.py`.

**Cost.** None.

**Review.** A real slip passed in a name with both zones ([permit-622](permit-622-slip-in-a-name-with-both-zones.md)).
