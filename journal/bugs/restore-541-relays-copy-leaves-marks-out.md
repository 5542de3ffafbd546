# restore-541: the relays' copy leaves out held-up requests beyond 256 KiB

**Found by** the author of restore-235's fix, as its limit. Rank 2.

**How it showed.** In simulated time, one key had 600 requests held up, and another key one. After a wipe of all nodes, that one was gone, though a relay had been up.

**Cause.** The copy comes back in a relay's Hello, which is one small frame. What did not fit was dropped.

**Fix.** Nothing is dropped, and what does not fit is said more briefly. The keys that take the most room go first: their marks lose the names by which a mission's key is judged, and then become one mark with all their stamps. A log that has or has settled each of those stamps ignores it. Any other keeps deliveries closed until it is given up.
If even that is too long, one mark with a hash of the stamps stands for everything.

**Also weighed.** A copy in several frames adds a state to each hearing, and still needs a bound on a relay's disk. Refusing marks once the copy is full lets one stolen key crowd out all others.

**Cost.** After such a wipe, `status` cannot say what that key had asked for.

**Tests.** `a_wipe_forgets_nothing_though_more_is_held_up_than_relays_can_keep` and `a_short_copy_adds_nothing_to_a_log_that_has_it_all`. No test reaches the last step, which takes some 16,000 askings.

**Review.** Read, and its Rust tests run. Nothing was found.
