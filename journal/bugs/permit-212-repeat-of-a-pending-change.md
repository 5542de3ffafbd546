# permit-212: the repeat of a pending change is refused, or counts nothing

**Found by** independent testers of field use and of permissions.

**How it showed.** A previewed leaving, roster or resumption was `pending`. Its repeat was refused with "nothing was changed", though it was in force. Without a preview, the repeat said that no edge had ended.

**Cause.** The fingerprint and the counts were of what was left to do, and the first try had left nothing.

**Fix.** A leaving or roster with nothing left to do does nothing unseen, so its fingerprint is not checked. That would be wrong for a resumption, which always logs its measure, and could lift a suspension that is on its way through the log. There the admin API takes `shown` for the key. The leader keeps each change's plan, by operator and request, until that operator has heard the commit, and gives a repeat those counts.

We had hoped that [the notes of keyed requests](../keys-and-repeats.md) would end this too. They cannot: a retyped command has no key, and tomorrow's sync of the same file is no repeat.

**Tests.** `test_repeat_after_pending_is_refused.py`, `test_repeat_says_that_no_edge_ended.py` and `test_keys_are_done_once.py`, in `regressions/tests/permission/`.

**Cost and limits.** The leader hashes each frame of rows, and keeps up to 256 plans for an hour. They are not in the log, where the mark that the commit was heard would cost every change another entry. So a command that is typed again under a new leader counts only what was left: `test_a_leavings_counts_outlast_the_leader` is expected to fail. A previewed change that was interrupted half way still needs a new preview.
