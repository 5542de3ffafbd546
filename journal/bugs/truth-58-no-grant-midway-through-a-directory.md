# truth-58: a bundle was given up as `no_grant` or *withheld*, though it had a grant

What was left is ended by [the floor](../floor.md): the library leaves such a relay.

**Found by** the simulator, in seeds 60050343 and 60066003. Both split every list item by item.

**How it showed.** A phone connected with a bundle for an edge that was granted while it was away. The grant had just been signed anew, since one end had joined a mission. The phone gave the bundle up, in the turn that brought the grant.

**Cause.** Papers come in the order of their numbers, and the phone took its directory for current once it had passed the checkpoint's number. But the grant's new edition had a higher one, and its old edition is not sent.
The authority's feed allows for that, and the phone did not.

**Fix.** A directory is current only as of the end of a series, which `Synced` marks.

**Test.** `nothing_is_given_up_midway_through_a_directory`.

**What is left.** A relay of release 0.3.0 marks no ends, so beside one the phone goes by each frame as before.
