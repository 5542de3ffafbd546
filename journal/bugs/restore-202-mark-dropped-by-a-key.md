# restore-202: a change of role drops a mark, and a stolen key gives up its own revocation

Ended by [giving marks owners](../marks-with-owners.md), which also has the options, the wrong guesses and the costs.

**Found by** an independent tester of backups and restores.

**How it showed.** After `operator renew kim --role issuer`, or a `resume-deliveries` under the stolen key, `status` said `All is well.` and the phone collected.

**Cause.** Marks were judged at every poll by the key's present role, and any revoker could give up anyone's.

**Fix.** A whole log judges each mark once, and logs the verdict. Only its own key, an admin of all missions or the root key gives it up, and never a key whose revocation another admin has marked.

**Tests.** The scenes marked restore-202, and `restore::brake_owners`.
