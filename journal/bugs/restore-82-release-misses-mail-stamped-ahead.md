# restore-82: a release misses mail that arrived while the time was ahead

Ended by its root cause: see [time that never goes back](../time-never-goes-back.md). What follows is the earlier state.

**Found by** reading, as what was left of [restore-33](restore-33-order-after-the-time-is-set-back.md), and then shown on the real programs.

**How it shows.** A phone sends a report while the network's time is five hours ahead. The time is corrected, and the phone is revoked.
`quarantine release --before now` commits, but the recipient gets nothing.

**Cause.** Relays compare the release's time with their own stamp of the arrival, which lies in the future.

**What failed.** We let a time after the phone's revocation vouch for all that it had sent, so that the release reached to the latest time that the network had shown.

| try | how it failed |
| --- | --- |
| As it stands | On the real programs `now`, just after a revocation, is earlier than its date by the width of the time's bounds |
| Allowing for that width | It freed a little too much with no step at all, as the model of operators' commands showed |
| Only after a step | It freed a thief's mail: [restore-130](restore-130-release-after-a-step-frees-forgeries.md) |
| Only for a time before the date of the phone's invite | It did so again when the time was set back too far |

So it is undone: mail that waits is the lesser bug. A stamp does not say on which side of the step it was made. Relays would have to store that with each bundle, which was not tried.

**Tests,** expected to fail: two scenes under this id, `a_release_that_vouches_for_a_phone_to_its_end_frees_what_is_stamped_ahead` and `that_also_holds_for_a_phone_from_before_the_time_went_ahead`.
