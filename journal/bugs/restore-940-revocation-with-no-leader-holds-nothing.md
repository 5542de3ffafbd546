# restore-940: a phone that is revoked while no leader answers collects when the nodes start

**How it showed.** All nodes were down, and `revoke --yes` exited with 3. Two seconds after the nodes had started, the phone had its mail.

**Cause.** Only a leader could set a mark.

**Fix.** [Kept requests](../kept-requests.md).

**Tests.** The scenes marked restore-940, `restore::held_up`, and the simulator's *restriction while no leader serves*.
