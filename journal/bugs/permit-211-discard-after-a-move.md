# permit-211: `quarantine discard` destroyed released mail once its sender had changed missions

**Found by** an independent tester of permissions.

**How it showed.** The owner's report was released. She was then posted elsewhere, which held the edge. The discard of "the rest" passed with no `--released-too`, and deleted the report.

**Cause.** One function answered two questions. What can be delivered now is the earlier of the quarantine's release and the hold's. What an operator has chosen to keep is the later. The guard used the first.

**Fix.** The guard uses the later, `vouched_before`. That also covers the other order: a leaver's report is released, and her phone is then revoked.

**Test.** `test_discard_destroys_released_mail_after_a_move.py`.

**Cost.** None but the refusal.
