# phone-142: after `cancel`, no call with a small budget was done

**Found by** an independent reviewer of the fixes to the outbox.

**How it showed.** A restored phone, whose original had earned 40 receipts, cancelled a bundle. 60 calls of `sync` with 2,000 or 5,000 bytes all ran out.

**Cause.** `cancel` leaves the device connected, as `wait_accepted` and `follow` do. After each call it fetched the receipts with no budget, and then deleted the record of how far budgets had got.
Another branch's receipts settle nothing, so the next call fetched the same ones again.

**Wrong guess.** That a question about the cancelled position was put at each call. A trace of the frames showed none.

**Fix.** A link with no budget that only finishes a budgeted call's request leaves that record alone. See `outbox/receipts.rs`.

**Test.** The scene `test_a_budget_gets_done_after_a_restored_phone_cancels`.
