# A replaced node could tell an operator *committed*

**Found by** reading the journal's admitted limits, and shown by an independent tester.

**How it showed.** An operator's `admin.toml` still listed a replaced node. With the two other nodes down, a stand-in with the old key answered `revoke` with *committed*, and the phone later collected.

**Cause.** The client believed a claim to lead that no other node denied. That served operators with two of their three listed nodes replaced, and no client can tell the two cases apart.

**Fix.** Every request but one now needs a leader that most listed nodes confirm. The exception is `authority list`, which mends such a profile. It says when its list is unconfirmed, and the link is not used again.

**A relative.** Two rolled-back nodes follow a replaced one until a relay tells them better, and the client went where they pointed, even with a new signing key.
A profile now remembers the nodes that it has dropped, and never believes one.

**Test.** `a_leader_that_most_listed_nodes_do_not_confirm_is_believed_only_about_the_nodes`, and `one_listed_node_is_enough_only_to_list_the_nodes`, which used to demand the opposite.

**Cost.** An operator who has not run `authority list --save` after a replacement must do so before any command works while a second listed node is down. Two seized nodes of one profile can still pose together.
