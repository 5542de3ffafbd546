# file-14: a slow upload was erased while it was written

**Found by** an independent tester of phones.

**How it showed.** An upload of 20 kB/s was refused after ten minutes.

**Cause.** Any process takes a staged file for left behind once its row has stood still for that long. The row changed only every 32 MiB.

**Fix.** The thread that stores the pieces marks the file as kept every 30 to 60 s, whether or not a piece has come. It does so for the same bundle's earlier files too, which a slow later one would have cost. That writes only if a sweep has been by.

**Not chosen.** A write for each piece. A source below 1.7 kB/s would still have lost its file.

**Tests.** `test_slow_upload_is_erased_as_it_is_written.py`, which is heavy and passed once, and `an_attachment_lasts_for_as_long_as_it_is_kept`.

**Review.** Only read.
