# roster-20: a name behind a chat's code fence was dropped

**Found by** an independent tester of the operator's tools.

**How it showed.** A list that was pasted from a chat had its first name right behind the three backticks. `revoke --file` said *committed*, and that phone went on collecting.

**Cause.** Any line that began with a fence was passed over, so as to allow a label such as `csv`.

**Fix.** Only a bare fence is passed over, or one with a known label. Any other such line is a row, and stops the command as an unknown name.

**Tests.** `a_name_behind_a_code_fence_is_not_passed_over`, and a scene.

**Cost.** A fence with another label stops the command.
