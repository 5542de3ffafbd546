# http-694: a keyed change that was answered with 503 is not noted

**Open.** Rank 3. It is what http-600 has left, and its fixer named it. It is known by reading, and has no test.

**How it shows.** A keyed change takes effect, but its caller gets 503. If its first repeat comes only after the change was undone, or the name has a new key or relay, it is done again. Revocations and replacements of phones are not concerned.

**Cause.** The note follows the answer, since a repeat after 503 may have the rest to do.

**No fix was tried.** It needs a note in the change's own entry, which tells a finished change from a begun one.
