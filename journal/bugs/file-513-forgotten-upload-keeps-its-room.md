# file-513: a forgotten upload keeps its room

Open. An independent tester of the clients found it.

**How it showed.** On a disk of 64 MiB, a gateway was restarted after an upload of 40 MiB. Uploading it again gave `disk_full`, and an incoming file of 20 MiB had `no_room`. A killed `send --attach` kept its own repeat out in the same way. By the code, that lasts for 10 to 20 minutes.

**Cause.** Nothing ties a staged file to a living process, so only its age frees it.

**Test.** `test_a_file_can_be_uploaded_again_after_a_restart`.
