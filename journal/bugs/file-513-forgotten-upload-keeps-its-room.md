# file-513: a forgotten upload keeps its room

An independent tester of the clients found it.

**How it showed.** On a disk of 64 MiB, a gateway was restarted after an upload of 40 MiB. Uploading it again gave `disk_full`, and an incoming file of 20 MiB had `no_room`. A killed `send --attach` kept its own repeat out in the same way. By the code, that lasts for 10 to 20 minutes.

**Cause.** Nothing ties a staged file to a living process, so only its age frees it.

**Fix.** A client that attaches locks one byte of `attachers.lock`, and that byte's number is the first 16 bits of its files' names in the store. Every client erases the files whose byte is free: when it starts, before it attaches, and at most every 5 s while it works. A client that is closed with such files keeps its lock until its process ends, since another client may send them. Age still frees what a living process has forgotten, and what is left when a new process draws the dead one's number (1 in 65,536).

**Not chosen.** One lock for each file would pile up in a gateway, and one shared lock would let a running gateway protect a killed `send`'s files.

**Test.** `test_a_file_can_be_uploaded_again_after_a_restart`. `an_attachment_lasts_while_its_process_does` guards the other direction.

**Review.** A `send --attach` that was killed beside a gateway gave its room back. The gateway's upload outlasted that, other commands, and a command on a copy of the folder. Forks were only read. By the code, a client also erases what a bare `Device` in its folder has stored. Found file-680.
