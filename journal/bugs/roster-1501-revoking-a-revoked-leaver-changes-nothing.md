# roster-1501: an operator's revocation after the sync's does not stop a new phone (open)

**Found by** a review of the unattended sync, on `postern dev`.

**How it shows.** `--revoke-after` revokes a leaver. An operator then runs `postern revoke --device NAME`, since the person is no longer trusted, and hears "In that state already". A later roster lists her id. The sync invites a new phone, which gets new mail. Had the operator come first, that would have needed `device replace`.

**Cause.** A phone keeps only its first revocation, so the second leaves nothing that `is_revoked_as_leaver` could read. A fix must record it in a form that outlasts a restore.
