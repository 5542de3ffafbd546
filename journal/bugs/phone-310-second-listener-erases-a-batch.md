# phone-310: a second listener erases what the first did not handle

**Found by** an independent tester of the clients. Rank 1.

**How it showed.** A listener raises, and the application hears `listener_failed` and calls `listen` again. It gets only newer bundles, and their confirmation erases the failed batch: 3 of 4 orders here, and up to 1,000. There is no notice, and the sender hears *delivered*.

**Cause.** `listen` in `crates/ffi/src/listening.rs` takes the batch, which then counts as shown. Nothing puts it back, or refuses the next reader. No page says that only a new `load` is safe.

**Fix.** When a listener fails, the inbox is rewound, so the next reader begins with the first item that is not confirmed. Keeping the failed batch and giving it again was dropped: it would repeat what the listener had confirmed or removed before it raised. The cost is that items which were handled and not yet confirmed come again too, as after a start.

**Test.** `test_second_listener_erases_what_the_first_did_not_handle.py`.

**Review.** Confirming after a rewind works. Outcomes, files' ends and a revocation did not come again: phone-401.
