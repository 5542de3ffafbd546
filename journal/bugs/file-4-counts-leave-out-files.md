# file-4: lists, previews and `why` said that nothing waited where a file did

**Found by** independent testers of histories and of permissions.

**How it showed.** Once a file's bundle was read, `quarantine list` was empty, and previews freed or deleted "0 bundles". The console's largest queues called its pieces bundles.

**Cause.** Files have a lane of their own beside the grant's, and a relay's report on an edge read only the main one. Each caller in the authority then handled a bare number.

**Fix.** The report counts both lanes. `session/custodians.rs` returns bundles and files as one value, so the compiler found each caller: the quarantine's list, release and discard, `revoke`, `why`, changes of missions, syncs of grants, and the guard against damaged rosters.
Each number can be unknown by itself, since a relay of 0.5.0 tells of bundles only. The warning of a lapsing grant had the same blind spot, and now looks at the first 16 files of an edge.

**Not chosen.** The authority could ask for the other lane's id, which 0.5.0's relays would answer. But that counts pieces, and doubles each question. Adding files into `bundles` would count a bundle with its file as two.

**Tests.** `test_quarantine_list_leaves_out_waiting_files.py`, `test_previews_count_no_waiting_file.py`, `the_operator_sees_a_file_whose_bundle_is_delivered`, and the relay's `reports_count_a_file_apart_from_bundles_even_on_an_edge_that_has_had_none`.

**Cost.** Four tables gain a column. A relay's own total of `bundles` still counts each piece, since it measures what a repair must copy.
