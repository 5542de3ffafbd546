# custody-70: an authority node with a full disk could not start after a torn write

**Found by** an independent reviewer of the fix for custody-50.

**How it showed.** The nodes' disks were full, and two logs ended in half a record. Both nodes exited at start with "No space left on device".

**Cause.** A node writes its log anew at each start. Without room it went on in the old file, but only if all of that was sound.

**Fix.** It goes on behind the sound part, and overwrites the rest with records that change nothing. That serves damage too, such as the zeros that a power cut can leave: the node then rejoins, as it would with room.
To cut the file would have been shorter, but frees the reserve, which another writer could take.

**Tests.** `a_log_that_cannot_be_written_anew_goes_on_in_place_…`, and the scene `test_a_node_with_a_full_disk_starts_after_a_torn_write`.

**What is left.** A node whose log has lost its first record, or does not fit its snapshot, still needs room to start.
The reviewer measured 2,910 bytes of log in 10 idle seconds with three relays, so the reserve lasts about 8 hours. The manual now says so.
