# app-3: a revoked phone with a full disk kept its mail, and another window kept its draft

**Found by** an independent tester of the web app.

**How it showed.** A download took every free byte. The phone was revoked, stayed online, and went on showing its mail. Separately, a draft in a window that had given way showed to the next person who joined there.

**Cause.** The device believes only what it has stored, and the wipe waited for that. The store's reserve was meant to make room, but giving it up takes a compaction, whose freed blocks another program can take.
Drafts were cleared only in the window that showed the revocation.

**Fix.** `Device::has_heard_revocation` stays true once the signed card is verified, though the transaction fails, and the app erases on that.
That alone rests on luck. A relay sends its Welcome first, and a device that cannot store a Welcome hangs up, so it hears the card only if both come in one poll. Nor could it follow a move to other custodians.
So while the store keeps failing, a *lookout* has the links for 15 s at a time: a copy of the device in memory, with its keys and the known relays, no mail, and no collecting.

A window drops its drafts whenever it stops showing the unlocked app. For invites, see [app-9](app-9-declined-invite-stays-armed.md).

**Not chosen.** To run the whole device on unsaved state would sign for mail that it has not kept, and reuse positions. To compact in place would keep the blocks, but not on a file system that copies on write, and helps no disk that fails otherwise.

**Tests.** `test_revoked_phone_with_a_full_disk_keeps_its_mail.py`, on a small tmpfs, open and locked. `test_draft_in_another_window_outlasts_the_wipe.py`. `a_lookout_hears_of_a_revocation_behind_a_welcome_that_the_disk_would_not_take`.

**Cost.** After another program has made room, such a phone can take 30 s to notice.

**Review.** With a disk that took no write, the app erased itself after a replacement of the phone, and after a revocation that followed the draining and removal of every relay that it had started with. Also seen: [app-24](app-24-full-disk-called-no-connection.md).
