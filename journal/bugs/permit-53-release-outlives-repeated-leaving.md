# permit-53: the model took a repeated leaving for a second one

**Found by** [the model](../model-of-overlaps.md), in seed 338624. The model was wrong.

**How it showed.** A leaver's last reports are released on her explicit grant. She and their recipient then both leave a mission that neither was in, and the command is repeated. The authority still handed the reports over, and the model took the release back.

**Cause.** Both agreed after the first attempt that the release stands: had she stayed, her grant would permit the edge whatever missions the recipient leaves.
The repeat changes nothing. But the model gives it the first attempt's step, and so read the recipient's leaving as one that followed hers.

**Fix.** The model counts only the leavings that the very attempt has made. A leaving that does follow hers still ends the release, and every verdict is still compared.

**Test.** `the_model_agrees_on_the_seeds_of_rare_overlaps_and_repeats`.
