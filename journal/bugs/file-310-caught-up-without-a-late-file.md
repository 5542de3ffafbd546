# file-310: `recv --save` ends well without a late bundle's file

**Found by** an independent tester of the clients. Rank 2.

**How it showed.** A bundle with a file comes while `recv --save` sends what was queued. It prints the bundle and `caught_up`, and exits with 0, but has not saved the file. By the code, the next `recv --save` gets it.

**Cause.** `collect` in `crates/postern/src/field/recv.rs` judges the files before `finish_sending` and `tell_late_mail`.

**Fix.** It waits for files once more after sending, and judges them last of all, when it is offline. That can take as long as the late file does, within the timeout.

**Test.** `test_recv_says_caught_up_without_a_late_file.py`.

**Review.** With `--follow --timeout` the same mistake was left: file-400.
