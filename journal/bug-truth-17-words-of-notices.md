# Three wrong words about orders and notices (partly open)

**Found by** an independent reader of the promises, where it stood as a limit, who then showed it on the real programs.

**How it showed.** A report counted an order that a leaving had stopped as *expired*. The notice of a cancelled order said `not_member`, if its recipient had left and come back.
A bundle that expired before its recipient joined left no notice.

**Fix.** Only the first: testimony tells the two kinds of skip apart, and a stopped order counts as never handed over.

**Still open.** A sender takes an order back both for a cancellation and for a leaving, and neither the header nor the fence says which. So the gate guesses (`Permit::cancellation`).
The fence needs a reason. We tried nothing for the missing notice.
