# file-514: `recv` without `--save` hides an unconfirmed `file` line

An independent tester of the clients found it.

**How it showed.** A pipe's reader died before it had stored a `file` line. The next `recv` had no `--save`, and left that line out. Confirming a later number erased it. The file was in the folder, but no reader heard of it.

**Cause.** `Teller::print` prints nothing for a delivered file if there is no `Saver`, even if it has a number.

**Fix.** The store remembers the folders that unconfirmed `file` lines may name, and `recv` looks for the file in each. A `recv` with another `--save` had hidden the line in the same way. A line that 0.5.0 numbered has no remembered folder: [file-781](file-781-line-from-0-5-0-has-no-folder.md).

**Not chosen.** A line without its `path` would tell the reader of a file that it cannot find.

**Test.** `test_a_file_line_comes_again_until_it_is_stored`.

**Review.** Only read.
