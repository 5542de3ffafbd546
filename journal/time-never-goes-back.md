# The network's time never goes back

## Problem

`confirm-time` set the time in either direction, and everything that compares two stamps had to cope: relays' arrival stamps with a release, grants with leavings, a recipient's newest
bundle with the next one. Each got its own mending, and the mendings bred bugs (restore-34 and restore-130 came from fixes). Seven were open in 0.4.0:

| bug | on 0.4.0's programs |
| --- | --- |
| permit-47; the same with a lag under an hour, which nobody confirms | A reboot of all machines heals a lag, and a release by the true time of a loss delivers the forgery |
| phone-18 | A step forward of 25 minutes, with the phone's clock as wrong, expires a bundle that was valid for 10 |
| restore-82 | After a step back of five hours, a release frees nothing |
| A restore before a step back of 20 s | The grant ends 19.9 s late |
| A standby's new order after a step back | Marked `late` |
| `--broken` after a step back (by reading) | Releases for the step's length |

## Choice

A correction backwards only raises an offset to UTC. Every step forward is logged, also a gap that no running machine spans, and checkpoints sign the sum.

| option | verdict |
| --- | --- |
| Relays store with each bundle on which side of a step it came | Mends restore-82 alone, with a new record format |
| An offset in both directions, so that the time never steps at all | The least code, and phones would date nothing anew. But a deadline or an end that was given as a date while the time was behind would then be late by the step |
| A step forward first uses up the offset | The same leak, for dates that were given in between |
| **Forward by a step, backward by the offset** | Chosen. An end was meant as a length or as a date, nothing records which, and this takes the earlier both ways |

The price is that a wrong step forward cannot be undone: grants, missions and operators' keys stay shorter by it. In 0.4.0 those that were older than the step came back. Bundles never did.

### One boundary

About 25 fields of requests and answers are times, and more will come. A list of them would go stale, and an offset that is nearly always 0 would hide the gap from every test.
So `admin/src/retime.rs` wraps the JSON serializer, and converts whatever serde calls a `Time`. A thread-local offset in `Time` itself would do it in a fifth of the lines, but hides state in protocol logic.
Converting in the client would have left the console, other programs and earlier commands wrong. A device has five kinds of output, so `utc.rs` lists them.

Answers show a past time with the offset of then. With today's, each small correction would change last year's audit, and a signed report would no longer match the present one.

### The time that an operator gives

The first plan was to add today's offset. That is restore-130 again: a time that the network showed before the correction and shows again after it may mean either moment. It counts as the first.
But that rule alone leaves restore-82 open, and brings restore-34 back for every date. What separates the cases is whether the network has ever shown that time. One that lies before its founding, or inside a step forward, can only be a true time.
`now` is never in doubt, so the command vouches for it.

A network that is founded ahead and then set back too far took a true time from before its founding for later than it was ([permit-216](bugs/permit-216-release-after-an-overcorrection.md)). A confirmed time is taken on trust.

A gap is an outage nearly always, so holding good mail after each is the cost of permit-47's fix. `--clocks-were-right` waives gaps, and never a step that a running clock has measured.
Which phone of a name is meant still goes by the time as given. By the earliest one, a night's outage could pick a phone that was stolen before.

A second reader found two leaks here, each with a test in `permissions::steps_in_time`:

- Corrections were undone one by one, each only if the time had been shown just before it. A time from before two of them was then late by the second. Now each earlier offset gives a reading, and the earliest counts.
- `--clocks-were-right` also waived a gap that a correction had since shown to be wrong, so a true time from before it was late by the whole offset. It now waives only the rest of the gap. Devices from that span are still only suspended.

A wrong step of ten years ends every key and grant, and undoing it revives none. The root key has no end, so it confirms the right time and adds an operator, and `grant renew` does the rest.

### Phones

**Wrong guess: a phone can add the signed sum.** The sum has outages in it, through which the phone has counted, so an hour's power cut would lengthen validities by an hour.
It follows the lesser of the sum's growth and the jump that it sees.

**Wrong guess: steps that a running clock has measured could be followed across a phone's reboot.** Machines that boot with the time of their shutdown turn an outage into just such a step.
So after a reboot a phone follows nothing, as before.

A machine whose monotonic clock stood still during a total outage gains the lesser of the two. That breaks the assumption on monotonic clocks, and not signing gaps would lose mail after a healed lag, which does not.

### Found on the way

- Other nodes took the leader's new time from its probes before the step was in the log. A leader that died then left a step that nobody knew of. The time is now shared only once the step is applied.
- A release of untagged mail ignored lags.
- One relay's carried time could measure a step. It would now also set the offset, and so move the time ahead for good. It counts only where a new leader would believe it.
- Raising the last known time to the last step seemed to guard against counting a step twice. But a lost log's gap comes back on its card, dated by that log's fast clock, and the time was then unknown
  (`a_high_checkpoint_under_an_earlier_key_closes_the_log_only_once`). Dropped: a step that counts twice only holds more mail.

## What did not go

`state/directory/dates.rs` was to be deleted. It orders the acts on both sides of a step back, and logs of 0.4.0 have such steps for good. Rewriting their dates when a snapshot opens was worked out on paper:

- Relays' cards keep the old dates, so the table and its cards would have to stay for restores, with a conversion at each of seven places that adopt one.
- `FollowRules` reads the dates of holds, so a node that replays and one that loads a snapshot could number their grants differently.
- Signed reports would change their dates.

That is more code than the lookup, and less exact. So the table stays, frozen. `samples::acts_keep_their_order_across_a_time_that_a_release_has_set_back` replays a log that 0.4.0 wrote.

## Beyond a fix

If the time is ahead and every machine reboots before it is corrected, nothing has measured the outage. Ends are late by the outage or the error, whichever is less.

## Checked

Each scene of these bugs fails on 0.4.0's programs and passes now, with its control. The simulator passed 3,245 seeds in which every machine reboots, and 2,192 in which most nodes' clocks jump.
Its operator confirms only right clocks of a network that is not ahead, so it covers gaps and not offsets. `permissions::steps_in_time` and the device's `corrections` cover those.
