# A stolen key's explicit grant on a rule's edge outlived the runbook

**Found by** a reviewer of [the fix for permit-33](permit-33-renewals-and-issued-by.md), which caused it.

**How it showed.** A stolen key ran `grant add hq ana --for 90d` on an edge that a rule had made. `revoke --issued-by` only suspended it, and the operator resumed it as a good edge. `ana` later left the mission, and still collected what `hq` sent her.

**Cause.** Only `grant sync` ended an explicit term, and a network that has only rules has no file to sync.

**Fix.** A grant keeps the issue that began its explicit term, through renewals, new phones and restores. If that is the key's, `revoke --issued-by` treats the edge as a sync would that left it out: it is left to the rules, or withdrawn if none permits it.

**Tests.** Four regression scenes, and the model.

**Wrong turns.** Both were dropped on paper. Letting `grant sync` take an empty file would leave the default unsafe. Ending the explicit term of every suspended edge would close good edges that the thief had merely renewed.

**Cost.** One more revocation number where a term ends, and about 30 bytes on such a grant. If a good key has since granted the same edge, it must do so again.

**Not changed then.** What a thief had added to a good explicit term: see [permit-57](permit-57-renewed-lapsed-edge.md).
