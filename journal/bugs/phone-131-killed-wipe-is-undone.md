# phone-131: a wipe that was killed after its mark was undone

**Found by** a reviewer of the fix for [phone-59](phone-59-lost-first-page.md).

**How it showed.** `wipe_folder` was killed before it had erased anything. If an application had just been killed, or still had the store open, the phone showed its old mail and collected new orders.

**Cause.** We looked for the mark only once SQLite had refused the file. But SQLite takes the first page from its log or its cache, and later writes that over the mark.

**Fix.** The library reads the mark from the file itself: before it opens the store, around each transaction, and before it closes. An open device's calls fail with `not_joined`, and its `wipe` still finishes the work.

**Tests.** Two scenes under this id.

**Cost.** A read of 11 cached bytes at each of those points.

**Later.** Another process could still write over the mark. [A marker file](../a-devices-folder.md#a-wipes-marker-phone-131) ends that.
