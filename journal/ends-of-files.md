# A file ends only on what its recipient or its custodians have shown

Four wrong ends of files came from one habit: a party took its own view for the whole.

## A given-up order's file (file-910)

A sender that hears of a leaving before it hears that its order is stored calls the order *unknown*. It then dropped the order's file, with no fence, taking it that the recipient never reads of it. But relays had the order, and handed it over after her return.
The file stayed *coming*. It was not even ended as an orphan, since the sender passed over any file of which a copy was open, also one for somebody else.

| option | outcome |
| --- | --- |
| Only mend the search for orphans | The file ends as `damaged`, though its sender had it all along |
| Fence the file with the order | A backup would destroy a file that its original has had accepted |
| The file goes on, as an accepted order's does | Chosen. It ends once a receipt shows no delivery of the order |

The search for orphans now goes by recipient too.

**Cost.** If the order was never stored and the member never returns, the file stays *queued* until it expires, with its pieces on the sender's disk.

**The simulator** had excused `damaged` for any file that its sender had given up, which is this bug. Without that excuse, and with the fault *leaving before a file's order is answered*, 5 of 84 seeds failed before the fix.

## `damaged` for a file that was delivered (file-341)

Relays hand a piece over before they have synced it. A power cut can take it with its receipt, and both ends can be restored to before that. The sender then proves a hole, and the recipient heard `damaged` of a file that it once had.

A recipient now says `unknown` if it has found itself restored since the bundle was queued: by a reminder, or since its store is a copy. Its receipt then tells the sender no more than that. One that has forgotten nothing still says `damaged`.

| not chosen | why |
| --- | --- |
| Custodians vouch that the last piece never left | The sender of an orphan does not know when it was queued, so they could hardly ever vouch. Recipients that were never restored would get the vague word |
| A piece is handed over only once two zones have it | A lone survivor could release no file |

**What is left** is a rollback of the recipient's whole disk, with no receipt left to remind it. Every store and every relay then has the same bytes as if the piece had never been sent, so no answer can tell the two apart. `damaged` is still true of the relays' disks, and the manual says so.

With the fault *both ends forget a delivered file*, 1 of 85 seeds failed so before the fix. The checker allows `unknown` only where both ends were restored.

## A held file's name (file-30)

After a partial release, a slip was put to the gate with its last piece's arrival. Pieces arrive in any order, so an earlier one could still be held while the name was shown. The latest arrival among the unsigned pieces now counts. Only a slip on a held edge costs those look-ups.

## An accepted file that was declined (file-571)

A custodian marked a slip as over the limit for a sender on 0.5.0, and one that lagged could pass a stale mark on. The marks went when such senders were turned away.

## A leaver's file that stayed *queued*

The new faults found this in seed 91001075. A recipient signed a file off for a leaving, so its sender fenced it. The custodians could not vouch, and the sender waited for that receipt to come again. A power cut had taken it, and its signer was restored. Such a file now ends as *unknown* at once, which is all that the receipt would have said.

## Review

**file-904.** A backup that heard *unknown* of an order still heard *accepted* of its file. Relays refuse the pieces only if the order is blocked, or is a header on an edge without branches. To refuse them by the order's trace too would stop the file of an order that is accepted on another branch. So the sender decides: **a file is no surer than its bundle.** While that is *unknown*, so is a file that relays have whole. It stays open, with no outcome, and a receipt can still make both *delivered*. That also covers a given-up order's file with delivery tracking off, which no receipt ever ends.

**file-905.** A sender asked about an expired file with the latest expiry that any copy of the phone could have given it. Custodians vouch for an unfenced file only once that time has passed, and after two reboots it can be days off. Meanwhile the file stayed *accepted*, and the question took a part of each budget. If that time is over a minute off, the question now names the file's own expiry, as a bundle's does. The file then ends as *delivered* by a receipt, or else as *unknown*, since a backup may still deliver it.

**Seed 943925 was the checker's.** A phone read an order, was restored, and then got that order's notice, since its sender had left. It never again learns of the file, and is owed none. Its sender heard *unknown* of both. The check now spares a file only if its order was handed over whole, and the recipient has signed that same position off for a leaving. Our first try went by the notice's ids, which a restored phone does not give, and the seed still failed.

**file-960 stays.** The word is late, but not false, and the relays that could prove it sooner have forgotten.

We read the fast vote for saved slips, and the floor under full disks, and found no way to a receipt without two saved slips. A call on a tiny budget is not *done* while two zones are down and its slips are unkept, which is true: its receipt is still owed.
