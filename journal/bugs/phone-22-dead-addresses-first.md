# On a slow link, every dead address was dialled before the custodians

**Found by** the simulator, with seed 1430029938.

**How it showed.** A phone caught up 18 s after the last fault had ended, where 15 are allowed.

**Cause.** After a slow connect, dials go one at a time, 5 s apart, to the address that has failed least. Two relays that were gone for good had not been tried yet, and so went before all three custodians.

**Fix.** A custodian that is free is dialled after each other address.

**Test.** `progress::on_a_slow_link_a_custodian_is_dialled_after_each_other_address`.

**Cost.** On a slow link, a phone whose custodians are all gone takes up to twice as long to go through its other addresses. That was not measured on a radio link.
