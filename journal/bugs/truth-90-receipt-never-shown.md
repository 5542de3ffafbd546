# truth-90: a sender did not hear *delivered* of a bundle that was read

**Found by** the simulator, in seed 62029708 of commit 72a892fd. It has not been shown on real processes.

**How it showed.** The bundle stayed *accepted* for its sender, who asked the same custodian again and again. Nothing false was said.

**Cause.** That custodian had heard of a retirement, and had no authority to give it the recipient's card under the new key. So it could not check the receipt,
which came once as a copy and three times in merges. It passed over the receipt, and counted those merges as done.
When the card came, nothing asked again. The next routine merge is one to three minutes later, and the run ended before it.

**Fix.** A relay remembers which peers had receipts that it could not check, and merges from them when the recipient's card comes. A restart merges from all peers anyway.

**Test.** `a_receipt_that_came_before_its_signers_new_card_is_fetched_again_with_the_card`. It also shows that the relay does not keep asking while it has no key.

**A wrong guess.** Bits had rotted under a relay four seconds earlier. The test needs no damage.

**Cost.** One merge with each such peer.
