# permit-1624: tending decided edges that a job in parts had yet to

**Found by** the model of filled missions, in 25 of 200 seeds, once its jobs ran in [tiny parts](../interrupted-commands.md).

**How it showed.** A rule's first part was logged, and a lead's part was still to come. Tending passed the lead over, but not a member at the far end, whom no job lists if her mission fills itself. So it held or reopened their edge under nobody's name, and a hold said that a term had run out.

**Fix.** Tending leaves an edge alone while a job has either end, and looks again when the job is gone.

**Test.** `a_filled_missions_edges_end_the_same_where_those_of_hubs_change_in_parts`.
