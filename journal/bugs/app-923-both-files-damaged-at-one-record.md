# app-923: damage to the same frame of both files keeps the app from opening (open)

It takes two disk faults at one place. The store refuses to open, and is left as it is.

[The library's rescue](../rescuing-a-store.md) would serve the device's shelf, once the log can find the next sound frame. The history's shelf has no such rule: a lost frame can leave a conversation without its entries, or the reverse. That was not built.

**Test.** `crates/app-store/tests/faults.rs` checks the refusal.
