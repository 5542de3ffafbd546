# permit-1360: a long command is taken for unserved, and stops all deliveries

**Found by** `bench/announce`, whose first roster of 400,000 devices never ended.

**How it showed.** A healthy leader logged the roster, and five seconds later held all mail for "a sync that is NOT done". Only `authority resume-deliveries` would have ended that.

**Cause.** A command has its restriction kept if no leader serves it within two seconds. One that is too long to keep whole stops everything that its key could. Three things made a busy leader look lost:

- After one second of silence the command asks the other nodes who leads. That search kept the request, whatever the leader had said before. This was the one that the benchmark met.
- A leader said nothing while it read and planned a request step by step.
- It waited three seconds for relays to save a roster's cards, however many those were, and then said *pending*.

**Fix.** A request is kept only seven seconds after its leader's last word, or once that link is lost. A leader that is busy with a request says so twice a second, and waits for as long as relays get on with its cards. Each has a test that names this bug.
