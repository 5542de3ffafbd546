# truth-90: a sender never hears *delivered* of a bundle that was read (open)

**Found by** the simulator, in seed 62029708 of commit 72a892fd. It has not been shown on real processes.

**How it shows.** The bundle stays *accepted* for its sender, who asks again and again. Nothing false is said.

**Cause.** Traced only this far. Every question goes to one custodian, `south3`, which never answers with the receipt, though peers have sent it that receipt three times.
The first two came just after it had heard of a retirement, while it had no directory and no authority. Bits had also rotted under one relay four seconds earlier.

**No fix has been tried.**

**Test.** None. Any change of logic gives a seed another course, so it needs a scripted test.
