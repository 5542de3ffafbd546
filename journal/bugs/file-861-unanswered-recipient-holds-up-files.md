# file-861: pieces that get no answer keep later files from other recipients (open)

**Found by** an independent reviewer of [file-511](file-511-one-senders-films-refuse-each-other.md)'s fix, which caused it. Rank 3.

**How it showed.** The disks of two of six relays hung, in two zones. Two films of 2 MiB went to twelve phones. The six whose mailboxes still had two zones had the first accepted, and not the second in 50 s. Before that fix they had both within 8 s. With those relays killed or frozen, and no byte budget, both went as before.

**Cause.** A file waits for all its recipients while one is behind a file that has not been refused. A piece that waits for a hung disk is neither stored nor refused.

**Open.** No fix has been tried. A limit on that wait has to tell a hung disk from a slow link, or pieces go twice on the links that can least afford it. The fix of file-511 stays, since that bug ended files and this one delays them.

**Test.** `test_unanswered_recipient_holds_up_others_files.py` is expected to fail.
