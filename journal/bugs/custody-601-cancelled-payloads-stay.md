# custody-601: cancelled payloads kept their space and their sender's share

**Found by** an independent tester of the record of clients' requests.

**How it showed.** Ten minutes after a sender had cancelled 43 MiB for an absent phone, the relays still held them and charged it for them.

**Cause.** A fence freed the pieces of files, and not the bundle. Its note had the bundle's id, and the index knows only positions.

**Fix.** The note has the position too. The expiry pass reads the bundle there, checks its id, and shrinks it to its header. A sender could already send a cancelled bundle in that form. A header whose expiry is over a minute off no longer counts as expired in testimony, or as a stand-in for its ancestors.

**Test.** `a_cancelled_payload_leaves_its_senders_share_for_good_and_its_neighbours_stay`.

**Considered and dropped.** Without a position, each cancellation would read its whole queue.

**Cost.** Two fields in a note. A fence that has come through a relay of 0.5.0 lacks them, and so does one that a standby makes without knowing where the other copy is. Such a payload stays until it expires or its notice is collected. So does a copy that comes over ten minutes after its fence, until the next restart (custody-692).

**Review.** In simulated time, a barred cancellation frees nothing, and a custodian that was down for a pending one frees the payload later. Only read: other branches, reports, a full disk and merges with 0.5.0. A relay shrinks only the bundle whose id its own fence names.
