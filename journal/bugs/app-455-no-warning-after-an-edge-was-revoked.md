# app-455: no warning on a removed phone's order if its edge was revoked first

**Found by** a reviewer of the fix for app-381. Rank 3.

**How it showed.** An operator revokes the edge from a lead to her, and then replaces the lead's phone. She reads that its messages were stopped, but its open order gets no warning.

**Cause.** A device tells of an edge's end once, so it never tells of the phone's removal.

**Fix.** The app keeps the spot of each notice of a revoked edge, and asks the device before each batch of events whether that edge's sender is revoked by now. So the warning is set before a message from the name's next phone can come.

**Dropped on paper.** A second notice from the device would reach every application, and *quarantined* would be false of an edge whose mail is gone.

**Cost.** One small row for each revoked edge, read at each turn. An edge whose notice was read on 0.5.0 has no spot, and no row.

**Test.** `test_revoked_leads_order_has_no_warning.py`.

**Review.** Tried it in Chromium with the app offline for a part or all of it, or locked, and after a leaving, a suspension and a regrant. Only the removed phone's order had the warning, each time.
