# file-41: while a custodian is down, a cancelled bundle's file is not fenced

Found by the scene of custody-203, whose set-up no longer held once [file-2](file-2-barred-cancellation-destroys-the-file.md) was fixed.

**How it shows.** `cancel` stays *pending* while a custodian is down, as it always did. But the other two now keep the file until it is answered, where they let it go at once. By the code, a recipient who already has the bundle can fetch the file meanwhile.

**Cause.** A fence is for good, so a file now waits for its bundle's answer, which might be *barred*. We keep that, since file-2 destroyed accepted files.

**Fix.** The bundle's `Cancel` names its files. A custodian that fences the bundle fences those of which it has pieces, since the bundle's fence stops them for good anyway. A refused request fences nothing, and nor does a suspended sender's repeat.

**Wrong guesses.** We first gave `cancel` a minute in place of 5 s. No wait is long enough. And the recipient could not fetch the file meanwhile from those two.

**Cost.** 19 bytes for each file. A small budget names only those that it pays for.

**Tests.** `test_the_relays_that_are_up_let_a_cancelled_file_go`, `a_suspended_sender_fences_no_file_by_repeating_a_cancellation`.

**Review.** In 24 races of `cancel` and `recv --save`, both ends agreed. Eight had a recipient on 0.5.0, and eight more had two such relays too. In six races with a suspension, each barred cancellation left its file whole.
