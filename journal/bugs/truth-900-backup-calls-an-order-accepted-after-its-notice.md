# truth-900: a backup calls an order *accepted* whose notice has been read

**Found by** reading, and shown on real programs. The original had filled a half-sent order's position with its header, and the member had read the notice. A backup from before the order had left then sent it on its own branch. It heard *accepted*, and the member dropped the order.

**Fix.** See [stored grounds](../stored-grounds.md).

**Test.** The last scene of `test_half_sent_order_after_a_leaving.py`, which failed before.
