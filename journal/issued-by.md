# What `--issued-by` must do

**The rule.** After `operator revoke`, `revoke --issued-by` and the rest of [the runbook's step 3](../docs/lost-laptop.md), nobody can collect what only the key's acts let them collect.
That must hold after `resume --issued-by` too, and through restores, new phones and routine renewals. The command opens nothing, since it cannot tell the thief's closings from the owner's. It destroys mail only where all rested on the key.

| the key's act | what takes it back |
| --- | --- |
| Adding, inviting or replacing a device | The command revokes it |
| Granting, regranting or reopening an edge | The command revokes it, or suspends it if others have issued it too |
| Beginning an explicit term | The command ends it |
| Extending or reviving one, by a grant, a sync or a renewal | The command puts its end back |
| A joining, a lead, a rule or a rule's later end | The command ends the membership, or sets `--talk none` |
| A mission's later end, or none | The command puts the end back |
| Another id for a device | The command puts the earlier one back |
| A release: of a quarantine, of a hold, of untagged mail, or by `--broken` | The command withdraws it |
| A resumption | The command suspends again, under the earlier cause |
| An operator, a relay or a node added; a backup | The operator, from the audit |
| A leaving, a narrower rule, a withdrawal, a suspension | It stays closed, with its mail, until the operator opens it |
| A revocation or a discard | Nothing brings that mail back. `device replace` and `--regrant` bring the edges back |

**Why it kept breaking.** A grant recorded who had issued it, but not what each issue had added. So each fix covered one more way to add something.
Now a grant keeps who began its explicit term, and where that ended before each operator's last two extensions. Grants, syncs and renewals all note that.

**The check.** After each `revoke --issued-by`, the model asks of the whole history, and not of what the authority keeps, whether a phone, a term or a release is left that only the key had given (`left_in_force`).
The model revokes no keys and has no untagged mail, so scripted tests cover those.

**What is left.** A good key's `mission set --talk` or later `--until` makes a thief's rule its own.
