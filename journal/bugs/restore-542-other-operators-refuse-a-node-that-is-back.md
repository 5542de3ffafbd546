# restore-542: other operators' commands refuse a replaced node that the root key has vouched for

**Found by** the author of restore-210's fix, as what it left. Rank 2.

**How it showed.** After a restore had brought a replaced node back, every operator but the one who ran `--vouch-for` had to edit `admin.toml` before any command worked under that leader.

**Cause.** The root key's card for the nodes was not believed, since a seized node can show one from before its replacement, and the file did not say when that was.

**Fix.** Saving the list of nodes also notes the newest signing key's number. If the nodes follow a replaced one, the client asks it for the newest card that vouches for nodes, and for its list. It believes that list if the root key has signed it under a higher number.

**What it does not cover.** A file that 0.5.0 wrote has no number until `authority list --save` is run. The card counts only while the nodes are those that it names. The error still says which key to delete then.

**Cost.** Two more questions in each command while that node leads, until `authority list --save`. A field in `status` and one in `admin.toml`, both of which 0.5.0 ignores.

**Tests.** `a_replaced_node_is_believed_once_the_root_key_has_vouched_for_it_on_a_later_card`, and a second operator in the scene marked restore-210.

**Review.** The card's checks hold, but the number that they go by could be too low: restore-643.
