# A restriction that is held up: keep a brake, and no request

Replaced in 0.7.0 by [kept requests](kept-requests.md).

## The problem

A leader that still waits for relays may be on an old log. It cannot tell whose a name is, or whether a key is valid. Deliveries start by themselves when the wait ends, so a revocation that
had merely timed out let the stolen phone collect ([restore-30](bugs/restore-30-revocation-before-the-hearing.md)). Release 0.4.0 therefore logged the whole request, answered "is kept", and replayed it before the first lease.

That promise needs a judgement later of what was meant earlier, and each fix to the judging bred another: restore-40, -41, -43, -53 to -55, -60 to -65, -140 and -141. Four ways were still open, each shown on real processes:

| what happened after "is kept" | result |
| --- | --- |
| The key expired or was revoked (restore-143) | Dropped in silence, and the phone collected |
| One name was misspelt | The whole request was void, and the other phone collected |
| The nodes' data was wiped | Lost, and the phone collected |
| Only a dead leader had logged it, and a restore took it over (restore-142) | It revoked the replacement phone |

The first three act too little and the last acts too much, so making the replay bolder or shyer only trades them.

## Options

| option | why, or why not |
| --- | --- |
| Go on patching the replay | restore-143 needs to order a key's end against a request while the time is unknown |
| Refuse, and do nothing else | That is restore-30 again |
| After every restore, wait for an operator | Nothing to lose in a wipe. But it does not cover the hearing after a restart, and ends "the authority opens by itself" |
| One flag, which any revoker's next restriction lifts | The first sketch. With two phones lost in two commands, the first repeat opens deliveries and the second phone collects |
| **One mark for each request, lifted by its own repeat** | Chosen. A mark is a hash of the selection, the key, and 200 characters for `status` |

A mark never acts, so every doubt about one can be settled on the side of waiting.

## Details that took thought

- **What counts as the repeat.** The same targets and `--issued-by`, in any order and case. Not the id, which is new for each command; not `--since`, since a length gives a new start each time; not the verb, since either cuts the phone off.
- **Keys that the log does not accept** still set a mark, or restore-43 would be back. Once the log is whole, the leader lifts the marks of keys that it does not know as a revoker's. It does not ask whether the key is still valid: that question was restore-143.
  So an expired or revoked key can stall one hearing until an operator gives its request up.
- **Giving up is its own command.** `authority resume --root-key` is what makes a stuck log whole, so it comes *before* the repeat is possible, and it is safe to run twice with `--yes`. Had it lifted the brake, its second run would have done so unseen.
- **Where the brake sits.** The replay held back checkpoints in a reign that was already open. With a brake, a checkpoint that is logged just behind a mark could be published after the repeat, without the revocation. So the reign does not open at all, nor while a mark is on its way through the log.
  It is then in the state that an unknown time already had: it takes changes, and nothing commits.
- **The refusal comes at once,** where the request used to be parked. The command then ends with the leader's reason and not with "the leader is silent", and its own retries are the repeat.
- **`--skip-unknown` on a closed log** skipped names that only an unheard relay might know, and would have lifted the mark. It is now held up, unless the heard relays have every name.
- **No new format.** A mark has the layout of a kept request, so those of 0.4.0 open as marks. `EndDeferred` still writes its card when an old log replays, since that took a number in the directory.

## Wrong guesses

The lift was first proposed in the turn that sent the answer. A test that changed the leader straight after the answer found the brake still on, with nobody left to repeat. The answer now waits for it.

A repeat was first any request with the same names. So a suspension lifted a revocation's mark, and `--issued-by kim --since 1h` that of all that kim had issued, whose earlier phones then collected. A repeat must now go at least as far.
Two starts are still not compared, since a length moves with each repeat. `status` shows the first one as a date.

## What it costs, and what is left

Release 0.6.0 [gave marks owners](marks-with-owners.md), which ended the limits on a second restore, the first 3 s and a stolen key.

- All deliveries wait for that repeat. The alert `PosternAuthorityWaits` pages after 15 s.
- A wipe, or a second restore from an earlier backup, forgets the marks. The refusal says so, and has promised nothing. 0.4.0 carried requests over a second restore, which caused restore-142.
- A request in the first 3 s of a hearing is parked and leaves no mark, or each ordinary election could stop deliveries. A command that ends within them says only that the leader is silent.
- A stolen key that is still valid can give a request up, and its own waiting command races the one that revokes it, as in an open network.
- Less code went than hoped: the authority and its node lost 526 lines and gained 461, the blackout's included. The new command and the words for `status` took most of the saving.

Tests: `restore::brake` in the authority's logic tests, and `regressions/tests/test_held_up.py`.
