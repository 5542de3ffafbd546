# roster-25: a grant's column in unknown words is passed over

Ended in [declared-rosters.md](../declared-rosters.md).

**Found** while fixing [roster-24](roster-24-unapproved-grants.md), of which it is the rest.

**How it shows.** A row of a file of grants has `nein` under `Genehmigt`, and is granted with exit 0.

**Cause.** A file of grants has no column for a status. The reader only notices one that it was not meant to get, and does so by English words.

**What was tried.** Two rounds of wider rules each stopped ordinary files, and left other words out. Only a refusal of every unknown column would end the kind, and that would stop every file with a note or a ticket number, which release 0.3.0 took.

**Test.** The scene `test_nor_does_one_that_says_so_in_another_language` is expected to fail.
