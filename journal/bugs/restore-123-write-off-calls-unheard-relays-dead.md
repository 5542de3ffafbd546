# restore-123: `relay write-off` said that most relays were dead, just after a restore

**Found by** an independent tester of the operator's tools.

**How it showed.** Writing off one dead relay asked for the root key, since "most relays are dead". The leader had only not heard them yet.

**Cause.** One sentence served both reasons for needing the root key.

**Fix.** While the authority has no reports, the command says that it has yet to hear most relays, and to try again or pass the root key. It still exits with 1.

**Test.** The scene `test_a_write_off_before_the_hearing_does_not_call_most_relays_dead`.
