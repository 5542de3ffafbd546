# Mail that came while a wake-up call awaited its answer was never called for

**Found by** an independent tester of the clients.

**How it showed.** A phone collected and hung up, and a second order was accepted, all before the bridge had answered. No call followed.

**Cause.** The answer marked everything that waited as told of, though the call had begun before that mail came.

**Fix.** If the phone has collected since the call began, the answer marks nothing as told of. [The same change](custody-16-late-wake-ups.md) shortens the quiet.

**Test.** `waking::a_call_tells_of_no_mail_that_came_after_the_phone_had_heeded_it` in the relay.
