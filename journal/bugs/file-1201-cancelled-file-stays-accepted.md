# file-1201: a cancelled file stayed accepted after its recipient's restore

**Found by** seed 200001733 of an unreleased build. The cause is from reading, since that build is gone.

**How it showed.** An order was delivered, and then cancelled. Its recipient ended the file as *cancelled*, and was restored to before the order a third of a second later. The sender still showed the file as *accepted* three minutes on.

**Cause.** A recipient dropped the unkept slip of any file that had not been delivered or declined, and so signed for the bundle. If the file's own receipt was then lost, nothing led the restored phone to the file, and the sender waited for that receipt until the expiry. Meanwhile it showed a fenced file as *accepted*.

**Fix.** The slip stays owed after every end for whose receipt the sender waits. A fenced file is *unknown* until that comes.

**Tests.** `so_it_does_if_the_file_is_cancelled_meanwhile`, and `a_fenced_file_is_not_called_accepted_while_it_waits_for_a_receipt`.
