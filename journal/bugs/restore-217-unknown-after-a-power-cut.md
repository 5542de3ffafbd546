# restore-217: after a power cut, reports call what was queued before it *unknown*

**Open.** Found by real power cuts, in 1,206 of 3,679 reported edges. The checker was then taught to accept it, which an independent review objected to.

**Cause.** If every node and relay has restarted, nothing tells that from a rollback of them all, in which a relay may have handed mail over and forgotten it. [restore-12](restore-12-false-never-handed.md) has the argument.

**Test.** `a_plain_power_cut_puts_nothing_in_doubt` is expected to fail. The history checker fails such a run again.
