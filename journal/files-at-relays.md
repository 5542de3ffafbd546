# Where the lane for files was not just a second edge

[The design](files.md) gives a relay almost no new code. Simulator seeds and a review showed five places where that was too little.
`crates/relay/tests/logic/files.rs` has a test for each.

## A piece without its bundle

In seed 940003660 a thief fetched a piece from a relay that lacked its bundle. The report counted nothing as read, and the sender heard *withheld*.
The simulator's thief knows every file's id, so the checker looked too strict. It is not: all recipients read one list, a phone on 0.4.0 shows it as text, and each piece has its own wrapped key.

| option | outcome |
| --- | --- |
| Let the checker pass over it, since the bundle itself never left | An operator would take the file for unread |
| Release a piece only once its bundle is handed over or signed for here | A server with a standby signs only after it has the files, and a `Collect` can skip what it has. It would wait for good |
| Have a `Fetch` show a secret from the bundle's envelope | Two copies of a sender seal that envelope differently |
| A piece names its bundle's id and position. Its handover is noted as the bundle's, and the bundle's fence stops it | Chosen. It costs 30 bytes a piece, and nothing waits |

Only the last was built. With it the seed takes another course, so only the tests show the fix.

## A receipt that nothing draws again

A phone forgot a file's receipt once a second link's relay had it in memory. Receipts are synced lazily, so a power cut lost it everywhere, and the sender saw *accepted* until the expiry.

| option | outcome |
| --- | --- |
| Relays list the files that they hold unasked, and the phone keeps each receipt | Survives any loss, but each connection pays for all that is put off. Not built |
| The answer waits for the relay's sync, and says `sign_again` after 2 s | Chosen. One disk then has it, and copies have been sent |

One of the next 3,300 seeds wiped a relay that had taken the receipt while it was alone. Such a relay now says `sign_again`. That narrows the gap, and seeds 943000273 and 943011527 (at `d5e52527`) went through the rest: the one disk was wiped or rolled back, and no peer's copy outlasted a kill or a power cut.
The phone also took an answer as covering receipts that it had sent after the request.

Now the answer also waits until a peer says that it has synced the receipt (`deliver/seconding.rs`), which is what a bundle gets. It costs phones no bytes, and each peer a sync.
We did not build the other way, in which a phone keeps every receipt and repeats them to each new boot of a relay. A hub would send weeks of them after every restart.

## A file that the stream had passed by

In seed 1100054417 a phone asked afresh from piece 2, and then signed for it. The receipt freed the piece in mid-stream, so the stream went on to later files.
The review moved the want to piece 3, but nothing turned the stream back, and the file stood still for as long as the link lasted. The review now does that.

## A link's bulk that stood still

In seed 940001367 a merge brought two envelopes every 2 s, and never their bodies. The first guess was the keeping relay. The cause was at the other:
hurrying a body had emptied a line of files, which stayed in its rota. It then went to the front of the main rota, and no bulk passed it, large orders included.
Merges left the bodies out, as being on their way. Files now take their turns from their own rota.

## Cancelled files that came back

Only a live `Fence` freed the pieces. A relay that had been away kept them, and merges spread them again, at the cost of the sender's share until they expired.
Now any arrival of the note frees them. That alone could go round for good, so a merge also turns such a piece down, and sends its peer the note.
The hole that this leaves is no loss, and `Watched` leaves it out. A restored sender had taken its own cancellation for damage.

## Relays of 0.4.0

By its code, such a relay finishes no merge that brings a piece, and merges again after each receipt of a lane. Senders check the recipient's card, but not while their directory lags, and recipients check nothing.
Now the relay checks it. No card allows files before the authority is upgraded, which is last.

## Two that were no fault of the relay

- Seed 940004884: two copies of a sender had dated one piece differently. The first header was on three disks, and the audit looked for the second. It already allowed for that with bundles.
- One trace had a piece that was gone after a restart. It came from an unfinished recovery. Taking `open_lane` out of today's recovery loses pieces in the same way, which a test now guards. That this was the cause is not proven.

**Tried for a sync that never ends beside a lapsed grant** (seed 965000109 at `b9daf128`): one refusal pauses all the files of its edge. The seed still failed, so that is not the whole cause, and we left it out.
