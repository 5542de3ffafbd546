# file-1604: a restored recipient calls a file damaged that it once had

**Open.** **Found by** the simulator's seed 400079278 at `f541e9caa`. Rank 2. The word is wrong, and the file had been delivered.

**How it shows.** A file was delivered at 31.5 s. At 33.4 s its sender was restored to before it had sent the file, and its recipient to between the bundle and the file. At 36.0 s the recipient was restored once more, to a backup of that moment. At 45.6 s the sender fenced the file as an orphan, and the recipient said `damaged`. Its store showed as a copy, so it [should have said](../ends-of-files.md#damaged-for-a-file-that-was-delivered-file-341) `unknown`.

Seed 400085952 at `a064bb6cb` ends alike. There the recipient was restored once, and then rolled back twice with its memory.

**Cause.** Not found. `end_fenced_file` doubts only if `forgotten_by` or `copied_at` is later than the file's queueing, so by reading neither was. The phone's state was not printed. Look first at the time that `note_search` records for a store that is restored twice.

**Test.** None.
