# phone-32: a restart lost a wake token that was set during a suspension

**Found by** a reading of the code, and then shown on the real programs. An independent tester of the clients found it too, as phone-44.

**How it showed.** A suspended phone set its token. The relays were restarted one by one, the phone was resumed, and nobody called for its mail.

**Cause.** A suspended phone's token waited in one relay's memory, to spare the disks a flood. A suspension can last for days.

**Fix.** It is stored, under a ration of its own: one write in 2 s. With the usual ration, a flood during the suspension held up the last token after it, which `waking::the_last_of_many_tokens…` showed.

**Test.** The scene `test_a_token_that_is_set_in_a_suspension_outlasts_restarts`.

**What is left.** A token that is over its ration, or meets a busy disk, waits in memory for seconds. If the relay dies just then, it is lost until the phone next connects.
