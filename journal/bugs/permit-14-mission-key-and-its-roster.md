# A mission's key ended outside edges, and could not mend its roster

**Found by** an independent tester of permissions.

**How it showed.** A key for `ridge` synced a file that missed one row. That ended the person's edge from a clinic, and the corrected file was refused. It was also refused for anyone who had ever been in another mission.

**Cause.** Any sync made a leaver, whose edges all end. A return then asked about every edge and every mission that she had ever had.

**Fix.** Such a key takes nobody off the roster who has an explicit edge to the outside. She leaves its missions, and the explicit grants that are the key's own end in the same revocation.
A leaver belongs to the missions that she left last, and her return asks only about the explicit grants that it would reopen.

**Tests.** `permissions::keys::`, and the model.

**Wrong turns.** Treating her like any `mission leave` was dropped on paper: her explicit edges within the mission would have stayed open, which a sync promises not to do.

**Cost.** If she returns, those explicit grants must be given again.
