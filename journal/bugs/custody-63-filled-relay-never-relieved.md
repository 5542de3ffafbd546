# custody-63: a relay that filled while it ran was never relieved

**Found by** an independent tester of the core.

**How it showed.** Other files filled one relay's disk, beside an empty relay of the same zone. New mail had two copies until the full one was restarted.

**Cause.** The planner relieved a full relay only of partitions that were not whole. One that refuses copies stays whole: it knows what it has missed.

**Fix.** A partition also moves if its custodian is full and is not in step with the others.

**Tests.** `a_relay_that_fills_while_it_is_whole_is_relieved`, and a scene in `test_repair.py`.

**Cost.** A disk that is full only for a moment may lose some partitions, which balancing brings back.
