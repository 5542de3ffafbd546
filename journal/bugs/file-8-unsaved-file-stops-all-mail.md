# file-8: one file that could not be saved ended every later `recv --save`

**Found by** an independent tester of devices in the field.

**How it showed.** A film fitted the store, but not the card that `--save` named. Each run exited with "No space left on device", naming no file, before an urgent order could come.

**Cause.** The error ended the command, and the file's event comes first at each start.

**Fix.** `field/saver.rs` names the file on standard error, leaves it in the store, and lets the run go on. The run ends with `delayed` and exit code 3. A server that follows tries again by itself, since it may never restart.
The pause is 50 times as long as the failed try, because mail waits while a file is copied.

**Tests.** `test_unsaved_file_stops_all_mail.py`, and `a_file_that_cannot_be_saved_stops_no_mail_and_is_tried_again`.

**Cost.** The exit code was 1. A bundle whose own payload cannot be saved still ends the run, as nothing may pass it.
