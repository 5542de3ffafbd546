# file-905: an expired file stays *accepted*, and its question gets no answer

See the review in [the ends of files](../ends-of-files.md#review).

**Test.** `a_file_ends_at_its_own_expiry_though_a_backup_could_have_given_it_a_later_one`.
