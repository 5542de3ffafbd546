# roster-203: importing an old file again undid a demotion

**Found by** an independent tester of permissions.

**How it showed.** A demoted lead's phone was replaced. Before the new one joined, the old file was imported again, and she led once more, while every row counted as unchanged.

**Cause.** The command took each device with an open invite for a new one. A demotion before the first join was undone in the same way.

**Fix.** The authority lets an import appoint only a member whose membership is still the one that her device was added with. It names the others, and the command says that they keep their parts.

**Test.** `test_repeated_import_undoes_a_demotion.py`.

**Considered and dropped.** Appointing only the devices that this very run has added would leave a half-done import without its leads.

**Cost.** The repeat of a half-done import passes over a lead who has been invited anew meanwhile.

**Review.** A reviewer read the fix, and tried nothing new.
