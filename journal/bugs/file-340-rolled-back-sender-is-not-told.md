# file-340: a sender that was rolled back with its memory never heard of its half-sent file

**Found by** the simulator, in seed 9341004676. Today's code gives that seed another course.

**How it showed.** The sender wrote to the recipient again, and the file stayed *coming*.

**Cause.** A relay named awaited files at the first bundle of a run. A process that is rolled back with its memory goes on with its run.

**Fix.** It also names them at a link's first bundle on the edge.

**Test.** `a_sender_hears_of_an_awaited_file_unless_its_last_piece_is_there`.

**Review.** Only read.
