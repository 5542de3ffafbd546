# A damaged store becomes a restored device

**The problem.** A block of records that was lost with its spare failed every call (phone-207, phone-850), and a torn write went unseen (phone-560). [The first attempt](bugs/phone-207-both-copies-of-a-record.md) took a lost block for empty, and up to 52 bundles vanished in silence. It rejected a restore, since that would erase queued mail. Now that [unsent mail is kept](unsent-mail.md), that objection is gone.

## Two steps

1. The store copies every row that passes its guard, from either table, into blocks without gaps. The same write adds a flag.
2. Whichever process meets the flag keeps the keys, the inbox and the sent bundles, and deletes all else. That is one ordinary transaction, so payloads are not copied twice, and the simulator plays it on a store in memory.

The result is a backup from the moment of joining, with mail added. Relays and senders needed no change.

| where the new store goes | verdict |
| --- | --- |
| A new file, with the old one set aside | Other processes keep the old one open and take it for wiped. It also keeps plaintext that the application has since confirmed, and a wipe must find it |
| **In place, by SQLite's backup, as a salvage does** | Chosen. A kill changes nothing, and no old store is left |

| what sets it off | verdict |
| --- | --- |
| Any error of `damaged` | A lost payload, or a bug of ours, would demote a sound outbox |
| **That error, and then a look at every block that finds one lost** | Chosen. The look is under a lock, so of several processes only the first acts |

## What had to be thought about

- **Numbers.** An application drops a bundle whose number it has handled. If the counters are lost, or a batch or a part of a write that may have raised them, no number that is left bounds those that were shown. The items then move above 2^40 times the count of rescues. That risks handling one twice, and never drops one.
- **Repeats and order.** Relays send again all that was not signed for. The note that a bundle was seen is kept only for items that survive, so just the lost ones are shown again. They would pass for their sender's last word, so they are marked late.
- **The keys.** Two files hold them, with the card, the relays, the settings and a recent time. Without the settings a gateway would silently lose its failover. We first left the time out, to write the files less often. The simulator then showed bundles dated 1970.
- **Files that are still coming** outlive their edges until the directory is back. The simulator found a panic there in 13 of 435 seeds. With both mended, 788 seeds that draw this fault passed.

## A torn write (phone-560)

Each row of a torn write passes its guard, so the rows cannot show it. A sum over all rows would, at the cost of reading the whole store at each start. Instead, a log that has no room for its twin gets an empty file whose length is its count of frames, which takes no block. That costs three more syncs a commit, on a full disk alone.
The note must go after the copy and before the log is erased, so the checkpoint is made in two steps. The first version judged the tear anew at each look, and a salvage's own frames then hid it. The note is now renamed once it has shown a tear.
A disk with no inode left gets no note, and a tear there is still unseen.

## The app's store (app-734)

Writes waited for an unreadable block that might be a value's only sound copy. Nothing needs the two files alike there, so they now stay as they are, and writes go on. The value is whole if the block reads again. A compaction gives it up, and the start no longer makes one while that is so.
A frame that is damaged in both files still keeps the app from opening. Its keys are in that log, and it has no spare.

## What was not deleted

We expected the salvage to become needless. But it mends one lost page at no cost, where a rescue ends every open bundle as *unknown*. The same holds for the new first page, and for confirming past a lost block of the inbox.

## Review

**Sent files vanished.** A rescue kept the files' records only for an unsent bundle, and none of their copies. An accepted bundle whose film was half uploaded then had no files at all, no end was told, and ends that were not yet confirmed went too. Every copy of a file now stays. An open one ends as *unknown*. We first called one *damaged* if it had lost a piece and never left, and the simulator objected in 1 of 327 seeds. That word says that the recipient will not get the file, which a store that may itself be a backup cannot know.

**A received file could be listed twice.** A file's record can outlast the note that the file was seen. Its bundle then came again and listed it anew, and the second entry waited until it expired. The simulator showed that in 1 of 330 seeds. The rescue now writes the note for each file that it keeps.

**A sound store could pass for torn.** The look for a tear takes no lock. It read the note, the log and the note again. A process that is held up in between can meet an erased log and another process's next note, and one that has run out of descriptors took the log for empty. The look now holds the note open, and believes it only if it still has its name afterwards. A test holds the look up with a pipe.

**A wipe could fail for nothing.** Another process that closed meanwhile took its twin away, and the wipe said that the twin was not overwritten. A file that is gone now counts as erased.

These held, on real processes: three commands that meet the damage at once, two of them killed at any moment; a full disk, which delays the rescue and changes nothing; and a wipe during a rescue, which leaves no byte. The key files are sealed with the store's key.
One weakness stays. After a renumbering, the number of shown items no longer fits the file's header, which notes it when a lost page and a full disk meet. That call then fails with `disk_full`, and loses nothing.

**An accepted file was lost in silence.** A rescue forgot the edges, but kept the count of receipts if that could be read. Custodians then reminded the device of none, and it passed over a slip for a position that it did not know it had read. Two of about 6,000 fresh seeds showed it, 110002869 and 110004391. The count now starts over too, as it did where it was lost, and both pass. Of 3,276 further seeds that draw this fault, one failed: in 111006644 a phone calls its relays unreachable while they are in reach. That is not traced.
