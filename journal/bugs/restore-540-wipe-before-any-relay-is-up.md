# restore-540: a wipe of all nodes before any relay is up forgets a held-up revocation

**Found by** the author of restore-235's fix, as its limit.

**How it shows.** A revocation is held up while no relay runs. All three nodes lose their data and are restored, the relays start, and the phone collects.

**Why no fix exists.** No disk of the network has a trace of the request. So the state is the very one that the same wipe leaves without it, in which the authority must open by itself. Only the operator knows the difference.

**What the operator was told** was not always true. The leader's refusal named the wipe, but as "before a relay is in reach", and a relay in reach may not have saved its copy yet. A command whose time ran out before that refusal said that deliveries stay closed, with no condition.
Both now say "unless every node is wiped before a relay has saved a copy". `authority restore`, which the operator must run before that phone can collect, says to repeat revocations before the relays are started.

**Test.** `a_wipe_before_any_relay_is_up_keeps_deliveries_closed` is expected to fail.

**Review.** The proof holds, given that a restored authority opens without an operator.

**Fixed in 0.7.0.** A restore now waits for `authority resume-deliveries`, which takes the premise away. See [Kept requests](../kept-requests.md). The scene marked restore-540 replaces the test above.
