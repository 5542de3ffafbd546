# truth-832: a backup calls an order *accepted* whose position holds only its header

**Found by** the reviewer of [truth-715](truth-715-standby-calls-a-blocked-order-accepted.md).

**How it showed.** A backup holds a half-sent order. The sender loses its lead, and fills that position with the header alone. It leads again, and the backup is restored. That hears `accepted`, and the member gets only a notice.

**Cause.** A relay answers a repeat of a position that it holds with *stored*. It told of a block, and such a header has none.

**Fix.** It also tells of a valid order's position that holds only the header. The sender then says *unknown*.

**Cost.** None. A sender on 0.5.0 still says *accepted*.

**Test.** `test_an_order_that_a_backup_calls_accepted_comes`, which failed before.
