# file-34: many senders' files stop another's urgent order

Open, rank 2. It is what is left of [file-7](file-7-files-use-up-the-share.md), and an independent reviewer of that fix has shown it.

**How it shows.** On disks of 160 MiB, seven senders' films wait for offline phones. An eighth's urgent payload of 2 MiB stays queued, with the text behind it. With five senders it passes.

**Cause.** Each sender's files take half of the room that is left for large bodies, and none of it is kept for bundles.

**What would end it.** A part of that room that no piece may take. Not tried.

**Test.** `test_many_senders_files_stop_an_urgent_order.py`.
