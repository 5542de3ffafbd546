# app-451: a delivered message was called "Not delivered"

**Found by** a reviewer of the fix for app-310. Rank 3.

**How it showed.** The browser lost the writes that followed her tap, and she was away for ten days. The message read "Delivered", while every screen said "Not delivered".

**Cause.** The device took it for one that never left, and called it `expired` until the receipt came. A late receipt ended only the call of an `unknown`.

**Fix.** While a message calls her, each event weighs all its copies anew.

That left "Not delivered in time" until the receipt came. [Now the custodians are asked first](../app-says-who-has-it.md#not-delivered-needs-the-custodians-word).

**Test.** `test_delivered_message_is_called_not_delivered.py`.

**Review.** In Chromium, it holds for a message by name. It does not for a mission's: [app-737](app-737-read-order-is-called-not-delivered.md).
