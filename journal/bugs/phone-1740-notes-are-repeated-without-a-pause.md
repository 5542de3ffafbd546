# phone-1740: a phone repeats its notes of given-up bundles without a pause

**Open.** **Found by** the simulator's seed 400090865 at `a064bb6cb`, which fails since its nodes never come to rest.

**How it shows.** One phone sends a relay `GiveUps` and a `Ping` again and again, many pairs in a millisecond. By second 28 its pings' counter is past 675,000.

**Cause.** Not found. Only the frames were read. Look first at what makes the phone send a mark again while `is_kept` is false.

**Test.** None.
