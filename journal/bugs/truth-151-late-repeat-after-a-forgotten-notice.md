# truth-151: the checker refuses a late repeat after a forgotten notice

**Found by** the simulator: seed 410100 on `b34ce479`, as "P5 order: came after the later".

**What we traced.**

1. A primary cancels an order, submits its header alone, and dies with no answer. Its standby repeats the order whole, and that is accepted.
2. The recipient gets a notice `cancelled` in the order's place, and drops the repeat. The standby hears *unknown*. Nobody is ever answered *cancelled*.
3. The recipient is restored to before that notice, and gets a later bundle.
4. A second standby repeats the order. It is delivered, marked `late`.

**Who is wrong.** We think the checker. [The promises](../../docs/promises.md#restored-devices) say that what a restored recipient has forgotten may come again, marked `late` if the sender was restored too. In `checks/order.rs`, `may_come_again` allows that after a forgotten delivery or notice. `branches_go_by_time` allows it only after a delivery, and so takes step 4 for the order's first turn.

A second reader agreed: nobody was told *cancelled*, and the application itself asked for the repeat. `branches_go_by_time` now takes a cancellation's notice as the bundle's turn, but only if the recipient has forgotten it, the sender brought the bundle back, and it comes marked `late`.

That mended one case. In seed 2300007659 on `f44d85e0` the forgotten notice was `not_member`, and the sender had returned to the mission. Both checks now share `has_forgotten_turn`.

**Test.** `a_repeat_may_come_late_after_a_forgotten_notice`, in `tools/history/tests/planted.rs`. The same history without the notice still breaks P5.
