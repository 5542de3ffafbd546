# app-381: a revoked lead's order had no warning

**Found by** an independent tester of the clients, as a lead.

**How it showed.** After its sender's phone was revoked, an urgent order stood in the mission's conversation as before.

**Cause.** The notice went only into the conversation with that lead.

**Fix.** The notice also marks that sender's open orders, and its messages among each conversation's last 200. What the name's next phone sends has no mark.

**Cost.** A phone that was merely broken gets the same warning, as it gets the same notice.

**Test.** `test_revoked_leads_order_has_no_warning.py`.

**Review.** Tried in Chromium: a replacement while she is offline or locked, and a revocation after a suspension or a leaving. After an edge's revocation there is no warning: [app-455](app-455-no-warning-after-an-edge-was-revoked.md).
