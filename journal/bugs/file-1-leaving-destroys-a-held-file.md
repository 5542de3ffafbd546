# file-1: a leaving destroyed the accepted file of a held order

**Found by** an independent tester who checked clients' records against the promises.

**How it showed.** A member leaves, and the sender connects during the hold. After her return, or a release, the order comes and its file ends as `not_member`.

**Cause.** The sender fenced an order's file as soon as its grant no longer listed the mission. It left the accepted bundle to the gate, which puts a hold before a leaving.

**Fix.** [A file follows its bundle](../files-follow-their-bundle.md). The sender no longer reads membership for an accepted order's file. It fences one for a leaving only once the recipient has signed for the gate's notice.

**Not built.** Sparing only held edges. A leaving that is undone before the recipient connects costs an open edge's order nothing either, so it must not cost the file.

**A wrong guess.** We took the deleted check for wholly wrong. It had also ended the file of an order that was given up for a leaving before it was accepted. In seed 6313071 such a file was then offered for good. It now ends as *unknown* with its order, and is not fenced.

**Cost.** A half-sent file for a leaver stays *queued*, with its pieces on the sender's disk, until she connects or it expires. Refused pieces bring no receipts, so such a file is now watched.

**Tests.** `test_a_held_order_keeps_its_file`, `a_leaving_has_no_accepted_orders_file_fenced`. The simulator fails on any such fence that no receipt has caused.
