# permit-27: the model of operators' commands disagrees on three seeds (open)

**Found by** [the model](model-of-overlaps.md), in 5,000 eventful seeds. None has been shown on real processes, and it is not yet decided whether the model or the authority is wrong.

| seed | what disagrees |
| --- | --- |
| 104757 | A roster's sync overlaps the release of its leaver's last reports. Eight days later, past the end of her grant, the released mail is still delivered. The model keeps it. It leaves out releases while days pass, and this overlap may have slipped past that |
| 100519 | `grant add --mission --regrant` overlaps a move of one end. A revoked edge ends up open, and another stays held: neither order gives both |
| 103353 | The preview of a roster's sync counts 2 where the sync counts 4 |

**No fix has been tried.** `the_model_agrees_on_three_more_eventful_seeds` is expected to fail.
