# app-9: a colleague's invite stayed armed

**Found by** an independent reviewer, by reading.

**How it showed.** She opened a colleague's link, and read that it was not used. After her revocation, "Use another invite" had that one ready, to join her as the colleague.

**Cause.** One value was both the invite to use and the reason to show that note, and each reload kept it.

**Fix.** An unlocked app that has joined drops an invite at once, and keeps only the note. A revocation drops it in every window, over a `BroadcastChannel`. An erasing does so in the other windows:
in her own, a new link and "I cannot unlock it" are how a forgotten passphrase is mended.

**Test.** "a colleague's invite outlasts the wipe in no window" in `app/tests/joining.js`.

**Cost.** If she opens her new invite before the app has heard of its replacement, she had to open the link again. [app-979](app-979-replacements-link-is-lost.md) ended that.

**Review.** In Chromium, opened a colleague's link while unlocked and while locked. After the revocation, "Use another invite" offered no invite.
