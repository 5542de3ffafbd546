# file-341: across rollbacks a file stayed *coming*, ended wrongly, or had no end

**Found by** the simulator, in about one fresh seed of 10,000. We took it for one bug that needed both ends rolled back. Three seeds replayed at `496e881b`, and each had its own cause.

| seed | how it showed | cause | fix |
| --- | --- | --- | --- |
| 9600003698 | A restored sender wrote again, and its half-sent files stayed *coming* | A relay named awaited files at a link's first bundle, and took any link that watched the edge for one that it had told. A cancellation makes a link watch too | The watcher notes whether it has been told |
| 9500000636 | A file was delivered, its recipient rolled back, and then told `damaged` | Stuck disks and a power cut had taken its piece and its receipt. The sender, who had that receipt and was never restored, fenced it as an orphan | The fence says `COLLECTED` if the sender knows that, and the recipient says `restored` |
| 4300045710 | A restored recipient never heard of an accepted file again | Its sender had left the mission, so the gate withheld the slip for good. The recipient asked for it every 30 s, and nobody ended the file | Such a slip says `not_member`, and the recipient signs the file off as its earlier self would have |

Seeds 9342000715 and 7730134 take other courses now, and were not replayed on their own builds. What was noted of them fits the third cause, and [file-570](file-570-slip-lost-before-its-sync.md).

**No fix exists** if the sender has forgotten the receipt too. Then no machine knows of the delivery, and `damaged` is true of the relays' disks.

**The simulator** had never run the search for orphans, since its stores had one identity. Half of its restores now show as copies. Its check counts the signing off for a leaving as an end.

**Cost.** A recipient that rejoins no longer gets a file that it had forgotten while the leaving lasted. One that had not been restored never did.

**Tests.** `a_sender_hears_of_an_awaited_file_though_its_link_has_first_cancelled_something`, `a_file_whose_receipt_is_lost_with_its_pieces_is_not_called_damaged`, `a_slip_says_if_a_leaving_has_stopped_its_file`, `a_restored_recipient_signs_off_a_forgotten_file_that_a_leaving_has_stopped`.

**Review.** The fence and the slip were read in part. No seed was replayed.

**Review.** A second reader has read the check's count of a signing off, and accepts it. It excuses only a file for which that recipient has sent a `not_member` receipt, and a restored one may know too little of the file to tell its application. It is wider than it need be, since it asks neither for a restore nor for a leaving. But the history's check of custody has no such allowance, and still requires each accepted file that may be released.

What was left is in [the ends of files](../ends-of-files.md).
