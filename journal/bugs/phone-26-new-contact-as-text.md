# `send --to ana cy` sent the word "cy", if cy was a new contact

**Found by** a tester of the clients.

**How it showed.** cy had joined since the sender's last connection, and the text was forgotten. ana got a bundle that said "cy".

**Cause.** `send` fetched its grants only if the first recipient was unknown.

**Fix.** It fetches them whenever a last word that could be a name is unknown.

**Test.** `applications::a_new_contact_is_not_taken_for_the_text`.

**Cost.** A text of one word, right after the names, takes one more connection, or a second if no relay answers. `--` before the text avoids that.
