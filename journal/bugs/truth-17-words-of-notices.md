# Three wrong words about orders and notices

What was left open is ended by [making doubt part of each answer](../doubt.md).

**Found by** an independent reader of the promises, where it stood as a limit, who then showed it on the real programs.

**How it showed.** A report counted an order that a leaving had stopped as *expired*. The notice of a cancelled order said `not_member`, if its recipient had left and come back.
A bundle that expired before its recipient joined left no notice.

**Fix of the first.** Testimony tells the two kinds of skip apart, and a stopped order counts as never handed over.

**Fix of the second.** A sender takes an order back both for a cancellation and for a leaving, so the gate had to guess. The request and its fence now say whether the application has asked.
The test is the scene `test_a_cancelled_orders_notice_does_not_say_not_member`. A header that left alone and is collected before its fence is made still gets the guess.

**Still open: the missing notice.** We wrote no code. On paper, the header could stay in line as it does on a held edge. But someone may never join, and each command of the sender reads all that waits,
so a mission's short-lived orders would slow it without bound. The sender should rather keep one header, and pass over the numbers before it, as relays do with an expired prefix.
