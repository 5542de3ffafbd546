# truth-140: a lost bundle blocked its edge in silence

Ended by [making doubt part of each answer](../doubt.md).

**How it showed.** All three relays went back to an earlier copy of their data. Later bundles on an edge were *accepted* and never came, the recipient heard *caught up*, and `why` blamed her.

**Test.** `test_a_lost_bundle_does_not_block_its_edge_in_silence`, and `doubts.rs` among the device's rules.
