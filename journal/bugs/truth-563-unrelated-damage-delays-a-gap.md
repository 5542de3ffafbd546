# truth-563: after unrelated damage, a phone with a gap is not *caught up* (open)

**Found by** the reviewer of [truth-202](truth-202-caught-up-behind-a-lost-bundle.md).

**How it shows.** A sender goes away while its first bundle is unaccepted and its second is stored. Two of the recipient's custodians then find damage to other records, the second before the first has [made up](truth-631-repaired-damage-delays-a-gap.md) for its own. A restart of both at once, on the disks that were damaged, counts as that. The recipient gets all other mail, but is *delayed* until the sender connects or the gap expires.

**Why it stays.** Damage may destroy a record's header, and the store's recovery counts only files. In a twin run the two unreadable records are the first bundle, which was accepted, and every readable byte is the same. P7 forbids *caught up* there. Only the sender can tell the two apart, and it does when it connects.

| not taken | why |
| --- | --- |
| Name the edge where a running relay knows what it has lost | The next start finds the same damage with no name |
| Call the edge held, as in custody-225 | An application that looks only at *caught up* would miss an accepted bundle, which is truth-202 |

**Test.** `damage_to_another_phones_bundle_puts_no_gap_in_doubt` is expected to fail.
