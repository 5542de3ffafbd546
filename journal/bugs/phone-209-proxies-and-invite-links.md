# phone-209: a proxy's password and interim reply were misread, and `join` refused a link

**Found by** an independent tester who followed earlier testers' leads.

**How it showed.** With the password `2027#relief`, a phone dialled its user's name and printed `2027`. A proxy's 100 counted as a refusal. `join` refused what `device add --app` prints.

**Cause.** The parser of URLs drops a fragment, and takes a query, in silence. The first head was taken for the last. Only the bare invite was read.

**Fix.** A bare `#` or `?` is refused, with how to write it. Interim replies are passed over. An invite is also read from a link's fragment.

**Test.** Three scenes under this id.

**Cost.** None.

**Review.** Only read. No find.
