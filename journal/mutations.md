# Can the tests fail?

Each safeguard was taken out of commit `8d58094` in turn, and the simulator run from seed 0 until three seeds had failed.
The lowest failing seed is below 300 in every row, so the ordinary test `a_quick_batch_of_seeds_keeps_every_promise` in
`tools/sim/tests/seeds.rs` catches each. Any change to the logic gives the seeds another course, so the rate says more than the seed.

| safeguard | how it was taken out | caught as | lowest seed | failed, of seeds run |
| --- | --- | --- | --- | --- |
| the fsync | a commit has no `Op::Sync` | stored, but not durable in two zones; also P2 | 3 | 6 of 14 |
| the second zone | `ZONES_NEEDED` is 1 | stored, but not durable in two zones | 1 | 5 of 14 |
| the wait-out | a holder's lease ends as it is recorded | P2 | 14 | 5 of 55 |
| … of a new leader | `takeover_ends` is ignored | P2 | 257 | 3 of 630 |
| the nonce's start time | a lease's age counts from its arrival | a release at a lease age of 10.6 s; P3 | 14 | 3 of 70 |
| the fence | `fence_all` resets nothing | a release at a lease age over 10 s; P2 | 8 | 4 of 90 |
| the timer | it is never armed | P3 | 289 | 3 of 418 |
| the expiry check | the gate ignores `expires_at` | P3 | 2 | 5 of 19 |
| catch-up after a boot | a boot starts as whole | P7 | 50 | 3 of 579 |
| the witnesses: hearing them | a leader signs without a majority | P2 | 29 | 4 of 203 |
| … their fsync | a revocation commits without a majority's saving it | P2 | 12 | 3 of 304 |
| … adopting what they know | recalled revocations are dropped | no progress: relays refuse the forked list | 12 | 5 of 124 |

The new leader's wait, the timer and catch-up show in only one seed of 140 to 210, so on another commit 300 seeds may miss one of them.
A few thousand will not.

## Two survived at first

In the first round, of 600 seeds each, nothing noticed the missing hearing or the missing fsync at the witnesses. The authority was
restored in about one run of five, but never in the second after a commit and with the relays that knew of it out of reach.
The fault "authority restored behind a revocation" now stages that, in both forms.

In that round the missing timer showed in 4 seeds of 600, as a release with too old a lease.

These rows are the simulator's alone. [fence.md](fence.md) has the same exercise for the fence and the timer on real sockets.

## Run keys

Each was taken out of `crates/seal` or `crates/wire` in turn, and `postern-seal`'s tests were run. All 19 were caught. Where both ends lose a binding
alike, only the published vectors and the test that follows the protocol page notice.

| taken out | caught by |
| --- | --- |
| The check of the opening's signature | `only_the_senders_signature_makes_an_opening`, `no_bit_of_an_envelope_can_be_changed` |
| The check of the tag; of a version 1 signature | `no_bit_of_an_envelope_can_be_changed` |
| From the tag: the header; the wrapped key | The same, and the vectors |
| From the signature: `enc`; the recipient's key; the scope | `only_the_senders_signature_makes_an_opening`, and the vectors |
| From `info`: the sender's key. From the mask: the header | The same two |
| The ratchet's step | `a_used_secret_is_not_kept`, and the vectors |
| The recipient's comparison of a remembered opening | `no_bit_of_an_envelope_can_be_changed` |
| … of a remembered stretch | `an_envelope_is_bound_to_its_sender_recipient_and_network` |
| The recipient's return to step 0 | `any_envelope_of_a_run_opens_alone_or_in_any_order_whole_or_shrunk` |
| The sender's new opening for a step that has passed; for another stretch | `a_position_that_is_sealed_again_or_for_another_key_gets_a_new_opening` |
| From the payload key: the payload; its form | `two_copies_of_a_machine_encrypt_different_payloads_under_different_keys` |
| Abridging only what is the same | The vectors |

No test shows that a secret's bytes are overwritten in memory.
