# http-1261: an import's appointments share one operation

**Found by** reading, in [the review](../typed-operations.md#review).

**How it showed.** The admin API imports a roster with leads in several missions, under an `Idempotency-Key`. If any other change comes between two missions, the later ones' leads are refused.

**Cause.** A request under a caller's id was known by its kind alone, and an import sends one change of members for each mission. The second was taken for a repeat of the first, which something had overtaken.

**Fix.** `Request::step` names the mission. The test is `an_imports_appointments_go_on_after_another_change_and_their_repeat_undoes_none`.
