# truth-240: a keyed repeat failed once its file was gone

**Found by** an independent tester.

**How it showed.** The first was delivered, and its repeat said that there was no such file.

**Cause.** The library read a repeat's files to compare them, and the command looked for them even before that.

**Fix.** Under a known key, a file that cannot be opened is taken for the first bundle's file in that place, if the names are the same. All else is still compared.

**Test.** `test_repeat_fails_once_its_file_is_gone.py`.

**Wrong guess.** We mended only the library at first, and the scene still failed.

**Review.** A missing file under a new key showed [truth-430](truth-430-missing-file-exit-code.md).
