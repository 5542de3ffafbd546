# custody-51: an expired bundle stayed *unknown* after its custodians were back

**Found by** reading the sender's code. We then showed it on the real programs.

**How it showed.** A bundle expired while two custodians hung. Its sender asked in vain, and heard *unknown*. It heard nothing more once they were back, unless the recipient came and signed.

**Cause.** The sender asked four times on one link. Its store did not say whether a copy was *unknown* by an answer or for want of one.

**Fix.** It notes each copy that got no answer, and asks again on every link, and once a minute on one that lasts. Any answer ends that.

**Tests.** `test_an_expired_bundle_is_called_so_once_its_custodians_are_back`, and `a_sender_asks_again_about_an_expiry_until_it_is_answered`.

**Cost.** While such copies go unanswered, a `sync` waits 2 s more, and spends up to a quarter of a byte budget on them. Copies that an earlier release left *unknown* stay so.
