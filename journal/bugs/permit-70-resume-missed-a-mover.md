# permit-70: `resume --mission` left a mover suspended, and did not say so

**Found by** an independent tester of the operator's tools.

**How it showed.** A mission was suspended, a roster moved `ana` out, and the mission was resumed with `still_closed: 0`. Her mail waited until it expired.

**Cause.** The resumption selected the present members, and not those who had that suspension.

**Fix.** It also lifts that cause from those who have left. A key that is limited to missions does not reach them, and names them as still closed.

**Tests.** `test_resuming_a_mission_resumes_one_who_has_moved_since`, `resuming_a_mission_resumes_those_who_have_moved_since_or_names_them`, and the model, which had the same mistake.

**What is left.** A mission with no member and no rule is not found, so its movers must be resumed by name. The command exits with 1 then.
