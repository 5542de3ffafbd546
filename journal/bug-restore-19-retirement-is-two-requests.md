# restore-19: `--retire-older` is two requests (open)

**Found by** comparing the fix for [restore-5](bug-restore-5-retirement-never-finished.md) with its issue, and shown on the logic.

**How it shows.** A restore loses a rotation that only a seized node knew of. A retirement is then cut short after its first request, exits with 3, and is not repeated. The authority finishes it, but the lost key has the new key's epoch and stays in force.

**Why one request cannot do it.** Say that a request carries `k` keys. A restore can lose all of it, while the node that took it keeps them. The next request then has the same `k` epochs, and retires only what is below its last.
So the lost last key is spared, for any `k`. Only a second request, made once relays have saved the first, passes it. Epochs with gaps would end this, but release 0.3.0 cannot follow them.

**Test.** `one_request_retires_the_key_of_a_lost_rotation_too` is expected to fail. A command that exits with 0 has made both requests.
