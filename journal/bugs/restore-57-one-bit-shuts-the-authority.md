# restore-57: one bad bit kept the authority shut while a relay was dead

A power cut with a dead relay now [needs a write-off](../blackout.md), so the scene keeps two nodes running.

**Found by** an independent reviewer of the fix for [restore-44](restore-44-one-saver-rolled-back.md), which caused it.

**How it showed.** One relay of three was dead. After a power cut, one bit was wrong early in another's log. Nothing was delivered, and `revoke` stayed pending.

**Cause.** A relay took any damage for a lost revocation, even a bad index, and so was no witness. Only a lease ends that, and the leader gave none without the witness.

**Fix.** The store tells the last place where records may be missing. A bad index is no such place. The relay stays a witness if three different checkpoints lie
behind that place, and it has every revocation that the newest names. That checkpoint was signed after all that the gap held, so it exposes any log that lacks some of it.

**What was weighed.** One checkpoint behind the gap is not enough: the cleaner may have moved an old one there. A second may have been signed before a change's mark was saved.
A record that lists what the disk should hold would be exact, but costs a write for each change.

**Tests.** `witnesses::` in the relay's logic tests, in both directions; `a_bad_index_leaves_no_gap_…` in the store's; and the scene `test_one_bad_bit_does_not_keep_the_authority_shut_while_a_relay_is_dead`.

**What is left.** Damage in the last 15 s or so of a relay's leases, or in a revocation, still makes it no witness. It may really have lost a revocation then.
