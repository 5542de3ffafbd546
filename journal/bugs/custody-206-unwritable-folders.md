# custody-206: relays with read-only folders accepted mail that vanished

**Found by** an independent tester of the store.

**How it showed.** Three relays with read-only folders started before their disks were mounted. They accepted mail, which vanished under the mounts.

**Cause.** Both [guards](../late-and-former-disks.md) are notes in the folder, and a failure to write either was only a warning. So was a failure to save the list of nodes.

**Fix.** A node that cannot note its mount does not start. A relay tries its folder at each start, and ends if it later cannot write a note. A full disk must not stop it, so each note has a spare file, which is overwritten in place and swapped with the note.
With no spare, a relay goes on only if the full disk is its data's own. It then accepts nothing, and `status` says `disk_full`.

**Dropped on paper.** The authority could call a relay blank that has lost its checkpoint. That needs a new way for an operator to give all disks up, and does nothing for the list of nodes.

**Tests.** `test_relays_with_unwritable_folders_accept_mail_that_vanishes.py`. The swap has a unit test, and has not been tried on a really full disk.

**Cost.** A relay whose folder turns read-only stays down after its next restart. Two more files in the folder.

**Review.** Relays with a full tmpfs, for the folder alone or with `data`, restarted, released and revoked. An upgrade with a full folder fails: [custody-471](custody-471-upgrade-with-a-full-system-disk.md).
