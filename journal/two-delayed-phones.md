# Two phones that stayed delayed beside good custodians

**The problem.** Of 50,000 fresh simulator seeds at `ed880684`, two left a phone delayed for 15 s with two good custodians in
reach. Both were traced on that logic. They share nothing but that the phone's rules for finding a custodian drew a wrong conclusion.

## Seed 1985226921: a wait that began anew at each relay

The phone had mail under a lapsed grant. A relay calls that *held* only under a checkpoint from after the question
([truth-10](bugs/truth-10-caught-up-after-a-renewal.md)), and it waited for one in silence. A slow path inside the authority made each
lease take 2.3 s, so all leases were fresh, and the wait was 2.3 to 4.6 s. The phone leaves a relay that answers only pings after 0.9
to 1.3 s. It went round its three custodians for as long as the authority was slow, and each new question began the wait again.

| option | why not, or why |
| --- | --- |
| The phone doubles its patience after each stall | On paper four changes of relay and up to 12.6 s, and phones on 0.4.0 would still circle. The relay's `checkpoint_stale` after 3 s would send it on anyway |
| The question carries its age from relay to relay | A new field, and *caught up* would speak for an earlier moment than the link shows |
| **The relay says *stay*** with the empty `Answers` that it sends for a busy disk | Chosen. Every release understands it. In the seed the phone is caught up 2.8 s after its question |

The wait ends with the lease, so it needs no limit of its own. **Cost:** at a relay that has just lost the authority, such a phone
gets its verdict up to 7 s later, where it moved on after one. Its other mail flows meanwhile.

## Seed 1985201280: a booting relay taken for a slow link

Two custodians were powered off, so the phone's connects took 2.5 and 4 s, and it took its link for one of 2.4 kbit/s. Both relays
then refused its Noise call within milliseconds, having just started. A quick refusal ends that belief, but it was timed from the
dial, and not from the call. So the phone dialled once in 5 s, in the order of fewest failures, and spent three turns on two relays
that had been destroyed. The refusal is now timed from what it answers.

**A wrong guess.** The delay read `starting`, so the relays were suspected. That was only the last reason that the phone had heard.

The fix also changes this seed's course ten seconds before the failure, so its passing showed nothing. It was confirmed with the fix
confined to those two refusals.

**Tests.** `a_device_is_told_to_stay_while_that_checkpoint_is_slow_to_come` and
`so_it_is_if_the_connect_had_to_wait_for_the_relay_to_boot` fail without their fixes.
