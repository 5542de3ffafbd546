# One damaged bundle in the outbox stopped the device

**Found by** an independent tester who followed up leads.

**How it showed.** One bit flipped in a side file. Every `recv` failed, and every `send` exited with 1 for mail that arrived.

**Cause.** The unreadable chunk failed the whole poll, and that became every caller's error.

**Fix.** The bundle's header goes alone, so that its edge flows on, and its state is `unknown`: an earlier link may have brought it.

**Tests.** `damage::an_unreadable_bundle_in_the_outbox_ends_alone`.

**Other records.** With a store key, one flipped bit in a bundle's entry, addressee or held receipt still stopped all mail. Each row now has a spare: see [phone-2](phone-2-unreadable-item.md).
The scene is `test_a_flipped_bit_under_a_store_key_stops_nothing_else`.
