# Not a bug: a preview's count in the model's seed 503315

`mission leave` previewed three edges that would end, and the model of operators' commands had four. The states of both, step by step, showed that the preview was right: the fourth edge had ended already.

A release had limited an earlier phone's grant to the mission's end. The sender returned, and the rule renewed her present grant to the same end. The authority then takes that limit for the edge's, so at the mission's end the edge is *ended*, where the others are *lapsed*. It carries no mail in either state.

The model compared the two ends only at the release. It now does so after each command, and the seed is a test of its own.
