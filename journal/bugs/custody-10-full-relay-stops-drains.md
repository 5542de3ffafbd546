# One full or small relay stopped drains in every zone

**Found by** an independent tester of custody, in three ways.

**How it showed.** A full relay that restarted was never whole again, and could not be drained. Another zone's drain ended with bundles that were never let go. A newcomer with a small disk was given more than fitted, and then nothing moved anywhere.

**Cause.** Every step of a move waited for all three custodians, on the assumption that waiting helps. A full relay also started no merge, not even one that would have found nothing. The planner knew nothing of disks but "full".

**Fix.** A full relay merges. A partition with two whole copies and a full third counts as settled: it may move, takes none of the allowance for moves, and goes from the full relay to one with room. A former custodian
stays for as long as its own zone's successor is not whole. It lets go once two custodians have taken its copies and the third is full. The planner fills a disk to half by choice, and to seven eighths by need.

**Tests.** Two in the planner (`a_full_relay_holds_up…`, `a_small_newcomer…`), and `full_disks::a_relay_that_restarts_full…` in the relay. Letting go beside a full relay is tested only by its scene in `regressions/`.
The planner's model had the rule "a former custodian leaves only once all three are whole". It now excuses one full custodian of another zone.

**Cost.** A full relay asks for what it lacks every 5 s, in vain. While it is full, a partition that moves in another zone has two whole copies, as it had before the move.
