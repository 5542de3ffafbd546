# app-455: no warning on a removed phone's order if its edge was revoked first

**Found by** a reviewer of the fix for app-381. Rank 3.

**How it showed.** An operator revokes the edge from a lead to her, and then replaces the lead's phone. She reads that its messages were stopped, but its open order gets no warning.

**Cause.** A device tells of an edge's end once, so it never tells of the phone's removal.

**Open.** No fix was tried. The device would have to give a second notice for the edge, which every application would see.

**Test.** `test_revoked_leads_order_has_no_warning.py`.
