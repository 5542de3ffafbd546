# app-454: a file that failed after its text had arrived did not call her

**Found by** a reviewer of the fix for app-310. Rank 2.

**How it showed.** The desk had the text, and its phone was replaced before it fetched the file. Only the message itself said so.

**Cause.** Calls followed the outcomes of bundles, not those of files.

**Fix.** A failed file calls her if nobody has the whole message.

**Test.** `test_failed_file_leaves_no_sign.py`.

**Review.** In Chromium, a mission's file failed for a replaced or revoked member, while the other left or was away for eight days. Each time it called her once nobody could get it.
