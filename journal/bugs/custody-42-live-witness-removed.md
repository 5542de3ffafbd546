# custody-42: one relay removed the witness files of others that were running

**Found by** a reviewer of custody-7's fix.

**How it showed.** In 11 of 23 runs on a shared host, new mail waited after a restart beside a dead custodian.

**Cause.** A starting relay removed every witness file that was an hour old by its own clock. A relay whose clock was ahead thus removed live ones, and so did any relay after a step of the host's clock.

**Fix.** A relay holds a lock on its file, and only files with no lock are removed. Their age is taken from the folder's own stamp, so no process's clock counts.
The test scripts give relays a folder that is removed afterwards, and each scene has its own.

**Test.** `witness_file::only_a_file_that_is_old_and_has_no_owner_is_litter`.

**Cost.** Litter goes only when a new relay's file has come since.
