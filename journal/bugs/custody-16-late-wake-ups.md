# A wake-up came after five minutes, and not after seconds

**Found by** two independent testers, of field use and of the clients.

**How it showed.** A phone was woken, found its order held, and was not woken when the edge was resumed. Or it collected before the bridge had answered the call, and was not woken for its next order.

**Cause.** After a call, a relay keeps quiet for five minutes, and only a later receipt shortened that. A phone that finds nothing signs none, and a receipt that came before the call's answer was forgotten with the answer.

**Fix.** Mail that the gate stops holding back ends the quiet as a receipt does. A call during which the phone has collected begins only the short quiet.

**Tests.** The last two in the relay's `waking.rs`.

**Cost.** Freed mail can draw a second call for a phone that has not heeded the first.
