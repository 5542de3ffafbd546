# custody-1760: a stall of under 0.5 s can trip the timer of an expiry (open)

**Found by** the simulator's [seeds 320001777 and 400028198](check-4-failing-seeds.md#seeds-of-070). The promise was first lowered to 0.4 s, and a second reader put it back.

**How it shows.** A relay has bytes in a socket that are about to expire, and one of its turns takes between 0.42 and 0.5 s. Its timer kills it, and it restarts. That costs only time, but [custody-1680](custody-1680-a-crash-beside-a-death-delays-phones.md) can make it a long time.

**Cause.** The fence may act 500 ms before the timer, but looks only on the relay's tick of 50 ms. The clocks' drift takes 13 ms more.

**What would end it.** Some stall must be fatal, but nothing forces this figure. A relay that woke at the fence's own deadline would gain the tick. The rest would have to come out of the 4 s by which a bundle may end early, of which a nonce's wait has 0.6 s. Neither was tried.

**Test.** `a_relay_can_stall_for_four_tenths_of_a_second_whenever_a_bundle_expires_in_its_socket` shows a least margin of 420 to 499 ms. With the fix, it must demand 500, and so must `STALL_SURVIVED` in the simulator.
