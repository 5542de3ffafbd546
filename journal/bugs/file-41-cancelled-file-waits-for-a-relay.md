# file-41: while a custodian is down, a cancelled bundle's file is not fenced

**Open.** Found by the scene of custody-203, whose set-up no longer held once [file-2](file-2-barred-cancellation-destroys-the-file.md) was fixed.

**How it shows.** `cancel` stays *pending* while a custodian is down, as it always did. But the other two now keep the file until it is answered, where they let it go at once. By the code, a recipient who already has the bundle can fetch the file meanwhile.

**Cause.** A fence is for good, so a file now waits for its bundle's answer, which might be *barred*. We keep that, since file-2 destroyed accepted files. A custodian could fence a bundle's files as it fences the bundle. That is not tried.

**Wrong guess.** We first gave `cancel` a minute in place of 5 s. No wait is long enough.

**Test.** `test_the_relays_that_are_up_let_a_cancelled_file_go` is expected to fail. The two scenes of custody-203 now deliver the bundle first, and still fail on 0.5.0.
