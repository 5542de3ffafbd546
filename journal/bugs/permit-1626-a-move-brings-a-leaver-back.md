# permit-1626: a move out of a mission that she had long left brought a leaver back

**Found by** the model of [interrupted commands](../interrupted-commands.md), in seed 420001371.

**How it showed.** A sync in parts had moved her from `blue` to `red`, and a later one left her out. `mission move` from `blue` should then have been refused. It took her for half moved, since none of her memberships was later than that leaving. She had none.

**Fix.** One who has no membership is half moved only if that was her last leaving.

**Test.** `no_move_takes_a_leaver_for_one_who_is_still_on_her_way_from_an_earlier_mission`.
