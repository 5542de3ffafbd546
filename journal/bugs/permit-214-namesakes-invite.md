# permit-214: `device add` gave a namesake the first one's invite

**Found by** an independent tester of permissions.

**How it showed.** Adding a second Ana Silva before the first had joined looked like any other addition. Whoever used the invite first got the first one's missions and mail.

**Cause.** A known name in the same mission counts as a repeat, and the client dropped the count that said so.

**Fix.** Only the caller knows whether it is a repeat. At a terminal the command says that nothing was added, and prints the invite only after a yes. The console asks likewise. A script or an API's caller gets `added: false`, and the command also says so in words.

**Test.** `test_namesake_is_given_the_first_ones_invite.py`.

**Considered and dropped.** Refusing every second addition would break the documented repeat after a lost answer.

**Cost.** A program that adds people by name has to read `added`.

**Review.** Read, and added one name twice from a script. No find.

**Later.** A script that did not read `added` still passed the invite on. It is now refused: see [Doubt holds mail](../doubt-holds-mail.md).
