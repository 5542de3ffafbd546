# http-730: a connected gateway went on naming a hold that had ended (open)

**Found by** an independent tester of the clients. Rank 2.

**How it showed.** A gateway connects while an edge with mail is suspended, and `GET /v1/events` says `"held": ["ana"]`. The edge is resumed and the bundle comes, or it is revoked, or a quarantine is discarded. Every later page still names her, for all of 40 s in each of three runs. A restart ends that.

**Cause.** The list is that of the link's last verdict, and a relay gives one only when it is asked. The app asks again after a held sender's bundle or notice (`follow_link`), and the gateway does not.

**Open.** No fix has been tried.

**Test.** `test_gateway_names_a_hold_that_has_ended.py` is expected to fail.
