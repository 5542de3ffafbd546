# A relay's slow disk stopped a phone's live mail in silence

**Found by** an independent tester, who followed up a limit that the journal admitted.

**How it showed.** One relay's syncs took 10 s. Its phone stayed *caught up*, and got accepted orders 15 to 25 s late.

**Cause.** A relay that is behind turns copies down, and leaves them to a merge, which also waits for the disk. Nothing told the phones that were collecting there. A full disk did the same, with no end.

**Fix.** Once such a merge is a second overdue, each caught-up phone's mailbox is compared again, every two seconds at most. That brings the phone's own mail, or fails and tells the phone to look elsewhere.

**Test.** `full_disks::a_caught_up_phone_gets_or_hears_of…` in the relay, on a stalled and on a full disk.

**Cost.** A relay that keeps turning copies down makes a comparison for each of its collecting phones every two seconds.
