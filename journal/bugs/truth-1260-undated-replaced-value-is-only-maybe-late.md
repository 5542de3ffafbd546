# truth-1260: a replaced value that could not be dated was only `maybe_late`

**Found by** reading.

**Cause.** A recipient dates an undated bundle by its arrival, since a backup's original would have sent it ahead of all later mail. That is not so for a value, which the original may have replaced.

**Fix.** The header of an undated value says so in the milliseconds of its horizon, as that of an order for a late joiner does. Released relays refuse a new flag.

**What it costs.** A restored phone's new value looks the same as a replaced one if neither can be dated, so behind another branch's mail both are `late`, as the promises say. One undated header in a thousand from 0.6.0 has those milliseconds by chance, and is then `late` in place of `maybe_late`. A recipient on 0.6.0 ignores the mark, except in an order.

**Test.** `an_undated_value_that_a_backup_sends_behind_its_successor_is_late`. The checker no longer takes `maybe_late` here.
