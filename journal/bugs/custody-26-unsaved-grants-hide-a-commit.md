# custody-26: on full disks, waiting grants kept a leaving from being answered

**Found by** an independent tester of the fix for custody-8.

**How it showed.** With two or three disks full and a large import's grants waiting in memory, `mission leave` and `device replace` exited with 3, though their revocations were committed.

**Cause.** A relay confirms the directory up to a number, and so confirms nothing while any paper is unsaved. Both commands waited for that.

**Fix.** A restore gets a leaving back from its revocation alone, for which full disks keep room. So while two relays say that they are full, a leaving is answered like a revocation, by its commit.

**`device replace` still exits with 3 there,** and so does a move. That answer is true: the new phone's card is on no disk, so a restore would lose it, and the phone could not join yet. The old phone is shut out, and a repeat prints the invite once there is room.
We thought of saving such cards from the reserve. A confirmation with a gap in it would need a new message, and one replacement can bring thousands of grants, which the reserve is there to keep out.

**Tests.** `test_a_leaving_is_answered_while_grants_wait_for_room_on_full_disks` is heavy. It used to add its crowd after the disks were full, and so failed before its check. `a_leaving_is_answered_by_its_commit_while_disks_are_full` in the authority is quick.

**Cost.** If the authority is lost before there is room again, such a leaving's line in the audit trail can be lost with it.
