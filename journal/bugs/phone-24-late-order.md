# `recv` signed for an order and did not print it

**Found by** a tester of the clients.

**How it showed.** An order came while `recv` was still printing. It was signed for, left out, and followed by `caught_up`. No relay woke the phone for it.

**Cause.** `recv` collected to its end, and dropped all events behind the first verdict.

**Fix.** It goes offline, and then prints whatever has come, before it says `caught_up`.

**Tests.** `applications::recv_prints_all_that_it_has_signed_for`.
