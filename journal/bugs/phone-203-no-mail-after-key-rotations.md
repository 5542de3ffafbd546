# phone-203: after key rotations, a small budget got no mail

**Found by** the simulator, in seeds 2900039689 and 2620003543, which an independent tester traced and played on real processes.

**How it showed.** After 16 rotations, ten calls of `sync` with a budget of one byte moved nothing. Each gave no credit, and idled for 2 s.

**Cause.** A phone leaves a chunk to the next call if that call's greeting will be shorter. It counted the cards of the signing keys as news that would not come again. But every Welcome has them, since an epoch's number does not say which key the phone has for it.

**Fix.** They are not counted as news. This is the tester's patch.

**Test.** `test_the_smallest_budget_brings_mail_after_many_key_rotations`, seen to fail without the fix. The [stricter check of delays](check-1-loosened-checks.md) found it in 1 of 1,500 seeds. With the fix, those and 1,500 more passed.

**Wrong guess.** The trace showed a Welcome with no cards, so we first looked for a second cause in the scheduler. The trace leaves them out.

**Cost.** Such a phone's chunk now follows a long greeting, and can pass its allowance by the excess, which is [phone-181](phone-181-chunk-after-a-long-greeting.md). A digest of the phone's cards in the Hello would let relays leave them out. That is not built.

**Review.** It was only read, with no find.
