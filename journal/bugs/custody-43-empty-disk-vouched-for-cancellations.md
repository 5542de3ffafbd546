# custody-43: an old disk beside an empty one delivered a cancelled bundle

**Found by** trying what custody-40's fix had left untried.

**How it showed.** One custodian was written off, a second was down, and the third started on a disk from before a cancellation. Once the first one's successor ran, the recipient got the cancelled bundle.

**Cause.** Any second custodian that answered counted as one that had told of its cancellations. An empty one has none to tell of. A custodian that has lost its disk is the same case.

**Fix.** Short of a conclusion, mail is released only if two custodians' disks show that they were once whole, or one is known to have lost nothing.

**Tests.** The scene `test_an_empty_successor_does_not_vouch_for_an_old_disks_cancellations`, and `two_survivors::an_empty_disk_shows_neither…`.
The latter replaces a test that asked for delivery in this very state. What else that one checked is in the two tests beside it.

**Cost.** With one custodian dead, one empty and the third rebooted, a run that the phone has begun now waits too, for the dead one or its write-off.
