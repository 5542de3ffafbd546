# truth-430: under a new key, a missing file was no longer bad input

**Found by** a reviewer of [truth-240](truth-240-repeat-without-its-file.md), on real programs. Rank 3.

**How it showed.** `send --attach` with a wrong path exited with 2, but with 1 if it had an idempotency key.

**Cause.** Any key skipped the command's look for its files, since it might be a repeat's.

**Fix.** The command looks once the library has failed to read.

**Test.** `test_a_missing_file_is_bad_input_under_a_new_key_too`.
