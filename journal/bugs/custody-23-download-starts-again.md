# A restored sender's syncs kept restarting a download

**Found by** an independent tester of the core.

**How it showed.** A photo waited on one branch while the restored sender sent short reports on another. The recipient, on a slow link, fetched the photo's first third again and again.

**Cause.** An arrival can change the order of branches, so the edge is streamed again from its start. The relay had used up the device's count of chunks at the first read, and kept no count of its own.

**Fix.** The relay counts the chunks that it has sent, and an edge that starts again resumes there. A `Rewind` clears those counts, since the device may have dropped chunks.

**Test.** `downloads::a_download_goes_on_where_it_was…` in the relay.
