# roster-1540: a sync leaves a joiner in the mission that another request has just given her

**Found by** the operators' model, in seed 7085 with tiny hubs.

**How it showed.** Two syncs overlapped. The first added `dee` to `red`, and the second listed her only in `blue`. Both said done, and she stayed in `red`, with its edges and orders, until a later sync. Neither order of the two syncs ends so.

**Cause.** A sync sorts its rows into known devices and joiners as they come, which may be before its turn: a long roster's rows come in frames ahead of the request, and a sync that overtakes a job reads them before it waits. The comparison then passed over a device that had a joiner's name. Release 0.6.0 has that code too. Hubs only made a small sync long enough to be overtaken. The first guess, a part that had missed a grant, was wrong.

**Fix.** The comparison takes such a joiner for a known device. Her rows were never checked against that device, though. So if they give it another mission or zone, and its phone has joined, it has an id, it is in no mission or the key is limited, the sync is refused and asks for a repeat.

**Tests.** `a_sync_moves_a_joiner_whom_another_request_has_added_since_its_rows_were_read`, `a_sync_moves_no_joined_phone_that_its_rows_were_not_checked_against`, `a_sync_that_overtakes_another_still_decides_the_missions_of_that_ones_joiners`
