# permit-212: the repeat of a pending change is refused, or counts nothing

**Found by** independent testers of field use and of permissions.

**How it showed.** A previewed leaving, roster or resumption was `pending`. Its repeat was refused with "nothing was changed", though it was in force. Without a preview, the repeat said that no edge had ended.

**Cause.** The fingerprint and the counts were of what was left to do, and the first try had left nothing.

**Fix.** A leaving or roster with nothing left to do does nothing unseen, so its fingerprint is not checked. That would be wrong for a resumption, which always logs its measure, and could lift a suspension that is on its way through the log. There the admin API takes `shown` for the key. The leader keeps each change's plan, by operator and request, until that operator has heard the commit, and gives a repeat those counts.

We had hoped that [the notes of keyed requests](../keys-and-repeats.md) would end this too. They cannot: a retyped command has no key, and tomorrow's sync of the same file is no repeat.

**Tests.** `test_repeat_after_pending_is_refused.py`, `test_repeat_says_that_no_edge_ended.py` and `test_keys_are_done_once.py`, in `regressions/tests/permission/`.

**Under a new leader.** At first the plans were only in the leader's memory, to save each change an entry. Now one that needs a commit, or has had a preview, is also on one of 256 cards, and a second entry clears that once the operator has heard. It lasts while its revocation is pending, and for an hour more. `test_a_leavings_counts_outlast_the_leader` shows it.

**Additions, and late repeats.** Now every plan that counts anything is logged, in the entry of the change itself. It takes a free card, or else the oldest. With a card by its hash, a few hundred additions would have pushed a pending leaving out. A leaving, a move or a change of rules that finds nothing left to do gets its unheard counts however late it comes. Two tests in `permissions::repeats` failed before that.

Rows keep the hour. Nothing tells their late repeat from the next night's sync of the same file, which must not report last night's leavers again. Its answer is true of that run.

**Cost.** The leader hashes each frame of rows. Each change writes a card twice, and has one more entry for which nobody waits; that was not timed. Under a new leader the lists have only their first 32 lines.

**Review.** A reviewer read the first fix, and tried nothing new. A second one timed 300 `device add` on each of two networks, in four alternating rounds, with debug builds on a busy host. The rounds' medians were 119 to 126 ms before the fix, and 106 to 136 ms with it. Backups then had 71,473 and 72,144 bytes. Plans have 256 cards at most.
