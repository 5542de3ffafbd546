# A bundle's receipt waits for its files' slips

Only its bundle names a file, and a receipt frees the bundle. So a recipient leaves a [slip](files-follow-their-bundle.md) for each file, from which a backup or a standby learns of it.
In 0.6.0 the receipt went right behind the slips, and did not wait for their answer. Wherever the receipt then outlived them, a restored phone passed the bundle, was *caught up*, and never asked for an accepted file. Its sender saw *accepted* until the expiry.

| course | how we knew |
| --- | --- |
| Every disk hangs, the phone is restored and reminded, and the power fails | One seed in 11,000: [file-570](bugs/file-570-slip-lost-before-its-sync.md) |
| Full relays save the receipt, keep the slip only in memory, and restart cleanly | Seed 71008427 of 0.6.0, and on real programs |
| A lone relay takes both and reminds the restored phone. The other two answer its one search | Seed 71010700 of 0.6.0, and on real programs |

Four patches had each made one kind of receipt wait: a gateway's (file-31), one on a byte budget (file-516), one to a relay that had not answered (file-681), and one near the limit of slips (file-774).

## The rule

**A bundle with files is signed for only once two zones have its slips, or its files are signed for.** Any two whole custodians then lead a restored phone to the file, by the bundle or by the slip.

| option | outcome |
| --- | --- |
| Every receipt waits | Chosen. It was twice rejected for its cost, below. It replaces the four patches |
| Relays drop a receipt while its slips are on one disk | On paper. It needs nothing of phones, but one of 0.6.0 on a budget would fetch the same bundle in each call of an outage, and nothing behind it |
| A relay has the phone search again when a slip arrives late | On paper. The phone may be offline then, and no frame makes 0.6.0 search |

Slips no longer have to go ahead of their receipt. So there is one way of leaving them where there were two, and the store notes nothing of who has answered.

## What the rule needed

- **Full disks must drain.** A slip may use the reserve, down to a quarter of a segment above where shrinking expired bundles stops. Without that floor, one phone's 16,384 slips of 1 KB would take all of it. Below the floor the bundle stays until there is room, or its files are fetched.
- **Budgets must not fetch the bundle again.** A held receipt is stored, and the request for mail names what it covers, as with failover.
- **Slips are a source of their own** in [the scheduler](one-scheduler.md). As a part of files they would wait behind an upload, and as a part of mail they would take each budget of an outage.
- **A call stays for the answer,** or its sender would hear *delivered* only after the next. It gives up a second after its slips have arrived, so an outage costs each call that second.
- **A relay answers at once for slips that it has saved already.** Otherwise calls that are shorter than a sync would never sign.

## Phones on 0.6.0

They go on signing early, and new ones say that they do not (`holds_receipts`). For the old ones the relay does three things, which can go when 0.6.0 is turned away.

- It still sends no reminder while a slip is unsynced. We had hoped to delete that, but it is all that guards them in the first course. A new phone now gets its mail while every disk hangs.
- It still says when it alone has the slips.
- Their search waits 200 ms for the third custodian. If that stays silent, the answer has a slip that seems withheld, so they search again every 30 s. That ends the third course.

An old phone can still lose a file if the one disk with its slip is lost, or every relay's reserve is used up, and it is restored. No relay can prevent that without stopping its mail.

## Cost

*Delivered* comes one sync in two zones later for a bundle with files, and for those behind it on its edge. With one zone left, the text and the files come, and *delivered* waits unless the files are fetched.

## Tests

`test_receipt_outlives_its_slips.py` plays the second and the third course with both kinds of phone. The simulator's fault *recipient forgets a file's bundle* draws all three. Before the fix, 3 of 176 such seeds ended with an accepted file that nobody fetched.
The fault found nothing in its first 99 seeds. The recipient came and went as usual, and fetched the file before the trouble began, so it is now kept away until then.
