# restore-693: a late keyed leaving in a restore stopped all deliveries

**Found by** a reviewer of http-600. No release had it.

**How it showed.** A leaving was committed and later undone. Its caller repeated it under its key while a restored log waited for relays, and got 503. Once the relays were back, the repeat got 409, and nothing was delivered until an operator gave it up.

**Cause.** The old log lacked the note, so the repeat set a mark. Only a request that succeeds lifted its mark. It is restore-230 on the routes that http-600 added. Rank 2.

**Fix.** A refused request lifts a mark that stands for it alone, if the note says that its first try had finished.

**Test.** `test_keyed_changes_across_outages.py`, with `restore`.
