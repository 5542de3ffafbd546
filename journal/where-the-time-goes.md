# Where the time goes

## The question

The main job is `national`: 400,000 phones and 200 million queued bundles on 60 relays. One machine holds a tenth of it, has one disk, and its cores are all alike.
So only separate machines can answer this: **at full size, do the relays mostly compute, wait, or leave a long tail, and what do the last ones have in common?**
The answer decides whether to give each relay less to do, to move the slow ones' work, or to change how they coordinate.

The smallest network that answers it is the target's own: 60 relays and 3 authority nodes of four cores, and 36 drivers of eight. A quarter of it has [hidden the tail before](national-on-machines.md#a-quarter-of-the-fleet-before-and-after).
A rehearsal at a hundredth of the size, on 15 small machines, tries the scripts first.
