# restore-1631: a limited key lost its say over someone whose return a restore had cut short

**Found by** the model of [interrupted commands](../interrupted-commands.md), in seeds 420001172, 420001411 and 420001597.

**How it showed.** A limited key's sync brought a leaver back. Relays had the return, and handed his mail over, as that roster asked. They did not yet have his card when the authority was restored. The repeat was refused, since he was in none of the key's missions. The model takes a refusal to mean that nothing was done, and so reported the mail as a leak.

That mail was none. But his explicit edges stayed open, and the key could not close them: its later rosters passed over him if they left him out.

**Cause.** A key reached a device by its memberships, or else by its last leaving. He had neither.

**Fix.** `Holds` notes the missions that a phone has returned to since it last left any. A device with no membership is a key's if those are all the key's. That follows from the list of revocations, so no format changes.

**Tests.** `a_limited_key_still_decides_about_one_whose_return_a_restore_has_left_without_its_card`, `the_repeat_of_a_sync_that_was_bringing_a_leaver_back_ends_as_one_try_would`.
