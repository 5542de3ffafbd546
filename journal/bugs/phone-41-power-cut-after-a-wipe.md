# phone-41: after a power cut, a wiped folder could not join

**Found by** an independent tester of the clients.

**How it showed.** On ext4, the zeroed `device.db` came back, and `join` called it damaged. Nothing leaked.

**Cause.** `wipe` synced the zeros, but not the folder after the removals.

**Fix.** It syncs the folder too.

**Test.** The scene `test_a_wiped_folder_can_join_after_a_power_cut`.
