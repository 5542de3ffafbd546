# custody-582: forwarded backlogs can be refused, and uploaded again (open)

**Found by** the author of [custody-213](custody-213-backlogs-were-refused.md)'s fix, as what it left.

**How it shows.** Backlogs of over 48 MiB in all come through a relay that forwards within its zone, and the links between zones are slower. The custodian refuses the rest, and its senders upload that again. Nothing is lost.

**Cause.** A custodian slows a sender by not reading its link. A forwarder's link carries other senders too, and no frame asks it to slow one of them.

**Open.** No fix has been tried. It needs such a frame.

**Test.** `nor_is_anything_refused_that_another_relay_forwards` is expected to fail.
