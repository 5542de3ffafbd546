# file-415: a file that just fitted was refused for good

**Found by** an independent reviewer of file-13's fix.

**How it showed.** A file of 27.1 MiB reached a gateway alone, and ended as `over_limit` behind an unconfirmed one of 10 MiB.

**Cause.** Whether it would fit an empty disk was judged by a cost that is rounded up.

**Fix.** That is rounded down. A file that is only just too large is refused once its own pieces fill the share.

**Test.** `test_a_file_that_just_fits_waits_for_an_earlier_ones_room`.

**Review.** On real programs, films of 24 MiB waited behind an unconfirmed one and came after its confirmation, in three runs.
