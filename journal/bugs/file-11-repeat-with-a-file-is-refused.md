# A repeat with a file was called unsent

**Found by** two independent testers, of the gateway and of phones.

**How it showed.** After a restart, the gateway answered a keyed repeat with 409 `unknown_upload`. A phone with room for one copy answered `disk_full`. The first bundle was queued or delivered.

**Cause.** Checks ran before the key was looked up. Reading found three more: a repeat with a deadline after a reboot, any repeat on a revoked device, and a ticket's once failover was off.

**Fix.** The look for the first bundle comes first. It needs only each file's name, type, size and hash, which `Attachment::described` carries without any room.
The library hashes the files of a known key in place of copying them. The gateway puts the description into the upload's name.

**Tests.** The scenes `test_repeat_with_a_file_is_called_unsent` and `test_repeat_with_a_file_is_refused_as_disk_full`, `an_upload_that_has_lapsed_serves_only_for_a_repeat`, and `a_repeat_finds_its_bundle_without_the_time_and_without_failover`.

**Dropped on paper.** Finding the upload among the first bundle's files: those are erased once they have ended, long before the key. Trusting the key alone would call another file sent.

**Cost.** Uploads have longer names. A repeat still needs its files to be readable, since nothing else shows that they are the same.

**Review.** A repeat with a file found the bundle that 0.5.0 had queued, and the reverse. Repeats held offline after a reboot, and with a file on a revoked device. There, `send --mission` still only says that the device is revoked.
