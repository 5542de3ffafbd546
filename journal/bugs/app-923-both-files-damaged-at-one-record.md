# app-923: damage to the same frame of both files keeps the app from opening (open)

It takes two disk faults at one place. The store refuses to open, and is left as it is.

[The library's rescue](../rescuing-a-store.md) would serve the device's shelf, once the log can find the next sound frame. The history's shelf has no such rule: a lost frame can leave a conversation without its entries, or the reverse. That was not built.

**Test.** `crates/app-store/tests/faults.rs` checks the refusal.

**What no fix can do.** The frame is one transaction, and both its copies are gone. It may have been the only record of an order that the phone has signed for, which relays have then deleted. Later frames do not say which rows it had, so every row from before it may be outdated or deleted. Opening at the frame before would be a restore from a backup. The app's device is set up as one that is never restored, and its exact words rest on that.

A rescue could still save the keys and some of the history, under a warning on all of it. That is a design of its own, and no small change.

**The true answer.** The app outlasts damage to one of its two files at any place. If both lose the same record, it says that its data is damaged, changes nothing, and needs a new invite.
