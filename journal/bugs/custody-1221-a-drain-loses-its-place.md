# custody-1221: a drain loses its place when its phone's other link is sent on (open)

**Found by** reading [the quickest custodian](../quickest-custodian.md). It has not been reproduced.

**Cause.** Sending any link of a phone on ends the phone's ticket, and ticks no longer wake a session that believes itself in line.

**Open.** Only the link that collects should end the ticket.
