# A release was taken back by an unrelated leaving

**Found by** an independent tester of permissions.

**How it showed.** `ana`'s last report to `hq` was released. `hq` then left a mission that `ana` had left weeks before, and the report was held for good.

**Cause.** Any mission that the sender had ever left counted.

**Fix.** Only the leavings since the edge was held count. [The same change](permit-7-release-lifted-too-much.md) says which mail is a leaver's last reports.

**Tests.** `a_release_outlasts_its_recipients_leaving_of_another_mission`.

**Cost.** None.
