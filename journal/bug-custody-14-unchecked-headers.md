# A sender's unchecked header spoiled its recipient's reports, or barred *caught up*

**Found by** an independent tester who sent well-formed frames with extreme values.

**How it showed.** One bundle dated twenty years ahead made `cancel` say `maybe`, and reports say *unknown*, for every later sender to that phone. Thirty-six bundles that gave one run id several starts kept their recipient
from ever being caught up.

**Cause.** Admission bounded a header's expiry and horizon, but not its time of queueing, and a clearance grows to cover what it releases. For the second, relays tell runs apart by id and start, and the phone kept one
record of gaps for each id. We believe that each start kept resetting the other's record, and did not trace it further.

**Fix.** A relay refuses a bundle that is dated over a minute ahead with `time_uncertain`, and takes it once its time has come. The phone keeps a record of gaps for each id, start and parent.

**Tests.** `admission::a_bundle_that_is_dated_in_the_future_waits_for_its_time` in the relay. The second has only its scene in `regressions/`.

**Dropped on paper.** Refusing a second start at admission. A faulty sender can give each custodian another one, and merges bring them together anyway.

**Cost.** A clearance that was stretched before the upgrade stays as it is, since it may have been used. A phone on 0.3.0 can still be kept from *caught up* until such bundles expire.
