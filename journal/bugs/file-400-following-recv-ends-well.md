# file-400: `recv --follow --timeout --save` ended well without a file

**Found by** an independent reviewer of file-310's fix. Rank 2.

**How it showed.** On a slow link it printed a bundle and `caught_up`, and exited with 0. The file was not saved.

**Cause.** That way out took it that all files had come.

**Fix.** Both ways out look at the files.

**Test.** `test_following_recv_ends_well_without_a_file.py`.

**Cost.** Such a run exits with 3 if a file is on its way when the time is over.

**Review.** On real programs, with a file that its sender had left half sent, it exited with 3 and `delayed`. Once the file was whole it saved it and exited with 0.
