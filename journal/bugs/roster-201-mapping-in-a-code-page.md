# roster-201: a mapping in Windows-1252 kept a leaver in

**Found by** an independent tester of use in the field.

**How it showed.** The pattern `*OU=Départs*` matched nothing, another pattern covered the cell, and the sync exited with 0.

**Cause.** The decoder replaces bytes that are not UTF-8, and nothing looked for its mark. Sheets did look.

**Fix.** A heading or a word of a mapping that has that mark is refused, with its line. The obvious fix was the decoder's own flag. But that would refuse a file for an accent in a comment, and miss a mapping that a caller of the admin API has garbled before sending it.

**Tests.** `a_mapping_with_letters_that_cannot_be_read_is_refused`, seen to fail without the fix, and the scene.

**Cost.** Such a mapping must be saved again as UTF-8.

**Review.** A mapping that 0.5.0 had drafted could now be refused: [roster-231](roster-231-drafted-mapping-refused.md).
