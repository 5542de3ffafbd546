# A phone takes a key of an epoch that it has passed

**Suspected** by reading: two restores can bring back a signing key that a phone has never had, under an epoch for which it holds another.

**Run.** The scene `test_a_phone_takes_a_key_of_an_epoch_that_it_has_passed` does that on real processes, with all relays wiped each time. Mail flows under both keys.

**Why.** A phone is spared only the cards of the first key and of retired ones (`KeyRing::needless_through`), and keeps several keys for an epoch.
