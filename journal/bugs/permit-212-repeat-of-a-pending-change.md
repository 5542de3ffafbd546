# permit-212: the repeat of a pending change is refused, or counts nothing

**Found by** independent testers of field use and of permissions.

**How it showed.** A previewed leaving, roster or resumption was `pending`. Its repeat was refused with "nothing was changed", though it was in force. Without a preview, the repeat said that no edge had ended.

**Cause.** The fingerprint and the counts were of what was left to do, and the first try had left nothing.

**Fix.** A leaving or roster with nothing left to do does nothing unseen, so its fingerprint is not checked. That would be wrong for a resumption, which always logs its measure, and could lift a suspension that is on its way through the log. There the admin API takes `shown` for the key. The leader keeps each change's plan, by operator and request, until that operator has heard the commit, and gives a repeat those counts.

We had hoped that [the notes of keyed requests](../keys-and-repeats.md) would end this too. They cannot: a retyped command has no key, and tomorrow's sync of the same file is no repeat.

**Tests.** `test_repeat_after_pending_is_refused.py`, `test_repeat_says_that_no_edge_ended.py` and `test_keys_are_done_once.py`, in `regressions/tests/permission/`.

**Under a new leader.** At first the plans were only in the leader's memory, to save each change an entry. Now one that needs a commit, or has had a preview, is also on one of 256 cards, and a second entry clears that once the operator has heard. It lasts while its revocation is pending, and for an hour more. `test_a_leavings_counts_outlast_the_leader` shows it.

**Cost and limits.** The leader hashes each frame of rows. Such a change costs two more entries, for which nobody waits; that was not timed. Under a new leader the lists have only their first 32 lines, and a change that only adds counts what was left. Two pending plans share a card once in 256 times. An hour after the commit, the same command is a new one: nothing else tells it from the next sync of the same file.

**Review.** A reviewer read the fix, and tried nothing new.
