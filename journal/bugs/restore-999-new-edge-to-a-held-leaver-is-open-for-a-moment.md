# restore-999: a new edge to a leaver whose leaving is held up is open for a moment

**Found by** reading, in the review of [kept requests](../kept-requests.md#review). Open, and no test has hit it.

**How it shows.** A rule grants a new member's edge to the leaver. The hold follows with the next look, up to 250 ms and a commit later.

**What would end it.** A hold of the membership itself, which relays would apply to every grant of that mission.
