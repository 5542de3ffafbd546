# restore-1623: the repeat of a replacement blamed another request, and invited no phone

**Found by** the model of [interrupted commands](../interrupted-commands.md).

**How it showed.** Relays had a replacement's revocation, but not yet the new phone's card, when the authority was restored. The repeat found its revocation and no new phone, and said that another request had just replaced the device.

**Fix.** If the recovered revocation names the phone that still holds the name, the repeat logs the new phone.

**Test.** `the_repeat_of_a_replacement_whose_new_card_a_restore_has_lost_invites_the_phone`.
