# A newer command misreported what an older authority did

Since [the floor](../floor.md) such a program is refused, and the scene is gone.

**Found by** an independent tester of the operator's tools.

**How it showed.** During an upgrade from 0.2.0, the new `mission leave` said that mail was held, and the authority destroyed it. `quarantine discard --revocation` deleted other phones' mail too.

**Cause.** An authority ignores the fields that it does not know, and requests have gained meaning under one protocol name.

**Fix.** Before a request whose meaning has changed, the client asks for the leader's release, and refuses if that is too old (`operator/src/release.rs`). Looking, upkeep, and revoking or suspending by name always go through.

The first fix let `grant sync` through to 0.3.0, which ignores an earlier end. An independent tester of the fix showed mail being collected after the file's date. It is refused too now.

**A test demanded the bug.** `the_present_command_works_before_the_upgrade` wanted exit 0 of a `mission leave` on 0.2.0. Its successors name each command that must be refused,
demand that the audit is unchanged, and then give it with the authority's own program. All others must still pass.

**Tests.** `an_earlier_release_is_not_asked_what_it_would_misunderstand`, and the regression scene on 0.2.0.

**Cost.** One more request. A nightly `device sync` with the new command exits with 1 until the authority is upgraded.
