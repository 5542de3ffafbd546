# file-15: one upload's failed sync was forgotten for another

**Found by** an independent tester of the libraries' contracts.

**How it showed.** Two uploads ran side by side. One got the disk's error. The other got 200, and its file ended as `damaged`.

**Cause.** Both parked their pieces in one side file. Linux reports a lost write once to each descriptor.

**Fix.** A side file remembers a failed sync. Every later transaction that names it fails too, and new pieces go to another. Received pieces are parked by the same code.

**Test.** `test_failed_sync_is_forgotten_for_a_second_upload.py`.

**Review.** Only read.
