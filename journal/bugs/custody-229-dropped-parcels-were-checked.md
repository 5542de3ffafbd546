# custody-229: a faulty sender's numbers delayed its recipient's other mail

**Found by** a second look at [custody-221](custody-221-sparse-numbers.md)'s scene.

**How it showed.** Beside 8,000 bundles whose numbers were two million apart, another sender's orders took seconds.

**Wrong guess.** We suspected the recipient's rests at the relay. A profile of all processes put about 8 s of CPU in the devices' threads, twice as much as in the relays'.

**Cause.** Each such number opens a new scope, which costs public-key work. The phone checked the header of every parcel that it dropped behind a gap, and again after each Rewind.

**Fix.** It checks only those whose truth it uses: a gap's first parcels, and marked ones. In one run each, five orders took up to 2.0 s before, and up to 0.2 s after.

**Test.** `test_nor_do_they_hold_other_senders_orders_up`. Without the fix it exceeds its 5 s only on a busy machine.

**Left.** A faulty sender that also marks every bundle, or gives each a run of its own, still costs a check for each.

**Review.** Only read.
