# restore-752: a held-up sync stops all mail

**Found by** the fix of [restore-236](restore-236-held-up-sync-closes-nothing.md), as its cost.

**How it shows.** A nightly sync falls into an outage. Once the relays are heard, nothing is delivered until the same file is repeated or given up, even if it has no leaver. Nothing is lost, and `status` says what to do.

**Why it stays.** A leader that has yet to hear the relays cannot tell whom a list leaves out, and a mark has only the list's hash. To open by itself is restore-236, where the leaver collected. To take a later file for the repeat is [restore-425](restore-425-older-roster-under-the-same-key.md), where she did too.

**Not tried.** To keep the whole list until the log is whole. It would have to fit the 256 KiB that relays keep of all marks, and a command that has to look its names up sends no row before that.

**Test.** `a_held_up_sync_that_changes_nothing_stops_no_mail`, which is expected to fail.

**Fixed in 0.7.0.** [Kept requests](../kept-requests.md) have the whole list, so the leader sees who is left out. The scene marked restore-752 replaces the test above.
