# `revoke` and `quarantine discard` picked one of two namesakes

**Found** by independent testers of permissions and of field use. The one who had stayed was revoked for good, and the wrong one's reports were deleted.

**Cause.** The check for a shared name was apart from the lookup. It knew only some requests, and only namesakes who were in a mission. The search preferred a device's own name to what a roster calls its holder.

**Fix.** One lookup (`admin/lookup.rs`) serves all commands, and refuses a name that fits two devices. The search treats both names alike. The console links by a device's own name, which the lookup now may refuse, so its page falls back on the id, and a grant that is given settles whose quarantine is meant.

**Test.** `crates/authority/tests/logic/people.rs`: `a_name_that_fits_two_devices_means_neither_and_a_search_finds_both`.

**Cost and limits.** Once a name has had two holders, it needs the id for good, also in `device show` and in files of grants.
