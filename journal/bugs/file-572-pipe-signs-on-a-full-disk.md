# file-572: on a full disk, `recv --save` into a pipe signed for a file at once

It was left of [file-32](file-32-pipe-signs-for-an-unconfirmed-file.md), whose author named it.

**Cause.** If the line could not be numbered, `recv` printed it without a number and removed the file to make room.

**Fix.** The file counts as not saved yet. `recv` says so, tries again, and exits with 3 if it has to stop first. Little room is lost by that: the write that numbers the line erases the pieces too.

**Test.** `test_pipe_signs_on_a_full_disk.py`.

**Review.** Only its scene was run.
