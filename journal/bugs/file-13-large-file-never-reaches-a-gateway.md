# file-13: a file over its edge's share never reached a gateway

**Found by** an independent tester of devices in the field.

**How it showed.** The sender waited for room, and the gateway for the last piece, until the expiry. Later files waited behind it.

**Cause.** A gateway signs for no piece before it has them all, so that a standby finds them. Only a receipt makes room.

**Fix.** Its slip says so. A custodian that refuses a piece for its share makes that refusal final if the file would not fit an empty disk. It does the same to the largest of a recipient's begun files, if those alone leave each other no room. The sender fences the file, and both ends say `over_limit`.

**Not chosen.** Signing early, which breaks standbys. Letting the recipient decline, which would serve old senders too: but only the sender knows that a file is not accepted, and a small relay that is catching up would have had an accepted one destroyed.

**Left.** [file-571](file-571-whole-files-wait-unrefused.md).

**Tests.** `test_large_file_never_reaches_a_gateway.py`, `a_file_that_relays_can_never_hold_is_given_up_and_its_recipient_is_told`.

**Review.** Its second scene fails on the unfixed programs. Files near the limit showed [file-415](file-415-file-that-fits-is-refused.md). A sender on 0.5.0 still sends its texts behind such a file.
