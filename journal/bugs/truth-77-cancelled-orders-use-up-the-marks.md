# truth-77: eight cancelled orders used up a dispatcher's marks

**Found by** a reviewer of the fix for truth-53, which had caused it.

**How it showed.** Orders for 500 members were queued after a reboot, before the first contact, and later cancelled. From the eighth on every order's cancellation stayed `pending`, and a mistyped name gave *unknown*.

**Cause.** Each copy of an undated order took a mark of its own, though a backup also looks for the mark of the whole order.

**Fix.** A copy takes no mark if its order has one.

**Test.** The heavy scene `test_a_few_cancelled_orders_leave_room_for_marks`, which the reviewer saw fail.

**Cost.** None was measured.
