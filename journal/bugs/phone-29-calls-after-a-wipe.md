# A wiped device's `sync` shut the folder's next device out

**Found by** a tester of the clients.

**How it showed.** One more `sync` on a wiped object made the collector's lock anew, and kept it. The next device in that folder got `already_collecting`. Other calls on the wiped object did not fail at all.

**Cause.** Only transactions looked for a wipe.

**Fix.** Taking the lock and every read look for it too, and so do the bindings' `status`, `settings` and `time`.

**Test.** `applications::a_wipe_is_of_the_folder_that_was_opened`.
