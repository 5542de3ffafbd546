# `wipe` destroyed another device

**Found by** an independent tester of the clients.

**How it showed.** A device was opened by a relative path, and the application changed its directory. `wipe` erased the folder of that name in the new directory, and returned normally.

**Cause.** The client kept the path as it was given.

**Fix.** It keeps the absolute path, with links resolved. A client whose folder was wiped no longer takes the collector's lock of whatever device lives there now.

**Tests.** `applications::a_wipe_is_of_the_folder_that_was_opened`.
