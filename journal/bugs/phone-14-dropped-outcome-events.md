# Outcomes stopped coming as events

**Found by** an independent tester of the clients.

**How it showed.** 150,000 bundles were delivered before the application took its events. A third of the outcomes never came in that process.

**Cause.** Past 200,000 unread events the oldest were dropped, and their outcomes still counted as shown.

**Fix.** A dropped outcome comes from the store instead. `Revoked` is never dropped.

**Tests.** `damage::an_outcome_whose_event_is_dropped_still_comes`.
