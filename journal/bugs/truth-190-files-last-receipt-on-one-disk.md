# truth-190: a file's last receipt can be on one disk alone

Ended: see [a receipt that nothing draws again](../files-at-relays.md#a-receipt-that-nothing-draws-again).

**How it shows.** Two custodians freeze. The recipient takes a file from the third, and connects once more before that one suspects its peers. The peers die with their copies unread, and the third loses its disk.
The recipient has the file, and its sender sees *accepted* until it expires.

**Cause.** A phone forgets such a receipt once a second link has it. The relay asks for it again if it knows of no healthy peer, but it does not wait for a peer's word that the copy is saved.
With the peers killed in place of frozen, the same scene passes.

**What would end it.** An answer to copied receipts, which the relay awaits before it lets the phone forget.

**Test.** `test_a_files_sender_hears_delivered_though_the_relay_with_its_receipt_is_lost`.
