# phone-783: a small budget never got past an envelope that is not authentic

**Found by** reading, as a part of [phone-207](phone-207-both-copies-of-a-record.md).

**How it showed.** A faulty sender's envelope took each call's whole budget. The call was never *done*, and that sender's next good order never came.

**Cause.** Such an envelope becomes a notice once an authentic one follows it, and only the link remembered it.

**Fix.** The store keeps its header with the relay that sent it, and the next link on a budget to that relay names it in a `Rewind`. Relays need no change.
It had been held that this lets one seized relay keep mail back at all others. It does not if only that relay is asked.

**Tests.** `it_gets_past_envelopes_that_are_not_authentic` and `only_the_relay_that_sent_such_an_envelope_is_asked_to_leave_it_out`. Their relay is a stand-in, which now takes a receipt for all earlier positions of its run, as a real one does. No real relay was tried.

**Cost.** A link on a budget reads one more record. If the sender cancels such a bundle, a budget hears of it only with the next one, and as `unopenable`.

**Left.** The store keeps 8 for each relay, since a greeting has to name them. More are [phone-208](phone-208-tiny-budgets.md).

**Review.** On real relays, with a budget of one byte and a faulty sender: `test_a_small_budget_gets_past_spoilt_envelopes`, which fails without the fix. Another sender's mail came whole, also after a restore of the phone, with a relay killed, and after the faulty edge was revoked.
No faulty relay was tried. By reading, a dial is held to its relay's key, so no successor at that address is asked, and the gaps that are named stay within a relay's limit of 64.
The stand-in's new rule is a real relay's, and no limit of an older test has changed.
