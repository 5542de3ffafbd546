# truth-607: `revocation report --out` overwrote any file

**Found by** an independent tester of the operator's tools.

**How it showed.** It replaced the file without a word.

**Cause.** It did not look, as the commands that write backups, keys and invites do.

**Fix.** It replaces only a signed report on the same number, and says so. Any other file is refused.

**Test.** The first test in `crates/postern/tests/commands/revoking.rs`.

**Considered and dropped.** To refuse every file would break a script that fetches a report again once more relays have testified.

**Review.** On real programs, it replaced an earlier report on the same number, and refused one on another, a text, an empty file and a link to a text.
