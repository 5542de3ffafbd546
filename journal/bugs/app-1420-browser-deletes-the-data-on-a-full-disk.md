# app-1420: the scene of a revoked phone with a full disk failed on slow hosts

**Found by** CI, in `test_it_erases_everything[trigger-locked]`. The fault was the scene's.

**How it showed.** On a quiet machine, ten runs passed, with the lock from 0 to 2 s after the disk had filled. With four at a time on two or three busy cores, 11 of 12 failed before the revocation. After "Lock now" the app said that its keys were gone, that another window had it open, or that something had gone wrong.

**Cause.** Chromium deleted the site's data. In the three failures that were watched, both of the store's files left the profile within 1.5 s of the tap, and in two of them the service worker's cache too. The app never removes a file or that cache. The site had no lasting storage, which a headless browser does not grant. Why only a slow run sets the eviction off was not found.

**Wrong guesses.** That the lock had cut a compaction short and left a store that needs room to open, and that the old worker kept the files for longer than the new one waits.

**Fix.** The scene gives the site lasting storage, as an installed app can have, and checks that it has. Then 8 of 8 passed on three busy cores. Its checks and times are as before. With the data deleted, it had tested nothing of the app's own erasing.

**What stays.** No page can prevent this. The app warns while it lacks lasting storage, and the manual now names the full disk.

**Test.** `test_revoked_phone_with_a_full_disk_keeps_its_mail`.
