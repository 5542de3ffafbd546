# custody-1221: a drain lost its place when its phone's other link was sent on

**Found by** reading [the quickest custodian](../quickest-custodian.md).

**Cause.** Sending any link of a phone on ended the phone's ticket, and ticks do not wake a session that believes itself in line.

**Fix.** A link that is sent on ends like any other, and the phone keeps its ticket. So a phone that has to come back has its place too.

**Test.** `a_drain_keeps_its_place_when_its_phones_other_link_is_sent_on`.
