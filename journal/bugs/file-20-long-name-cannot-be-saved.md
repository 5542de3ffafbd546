# file-20: a name of 250 to 255 bytes could not be saved

**Found by** an independent tester of devices in the field.

**How it showed.** `save_file` failed with `io`, for which a retry can help. None did.

**Cause.** It wrote to `.NAME.part` first, which is six bytes longer.

**Fix.** A long name's part is named by its hash, so the next try still finds what a killed one has left. A name that the disk really refuses is bad input.

**Test.** `test_file_cannot_be_saved_under_a_long_name.py`.

**Cost.** None.
