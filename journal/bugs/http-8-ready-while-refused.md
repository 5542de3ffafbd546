# http-8: `/readyz` said `ready` while relays refused every bundle

**Found by** an independent tester of the gateway under load.

**How it showed.** With all disks full, a bundle of one byte stayed queued under `ready`.

**Cause.** It looked only at the inbox's delay.

**Fix.** The device's `Status` has the refusal of the custodian in use, if that concerns the relays, and `/readyz` fails on it. `busy` is left out, since it only sets the pace.

**Test.** `test_gateway_is_ready_while_nothing_is_accepted.py`.

**Cost.** A gateway learns of full disks only once it has something to send.

**Review.** With two of three relays killed and started again, the gateway became ready again. No find.
