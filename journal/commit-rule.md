# Committing a revocation, and not trusting the log's driver

## Problem

"Committed" must never be said wrongly, and should take tens of milliseconds. The logic runs under openraft and under a
modelled log in the simulator, and either may drop a proposal, or append it after another leader has come and gone.

## Decisions

**Reigns.** The leader checks a request against its state and proposes later. If an entry between is lost, or a foreign one
slips in, the check is void. We could have demanded term-fenced appends of every shell. Instead each entry has a reign id and
a serial, and the state machine ignores what is out of turn. It costs about 12 bytes an entry, and the shells need no care at
all. A broken reign costs a new hearing and 10.2 s for the next commit.

**The commit goes through the log.** The starting design lets the leader report from what it knows. That is enough when logs
are never rolled back, since any later leader has the revocation. It is not enough here: a cut-off leader can push a
revocation to a majority of relays *after* two rolled-back nodes have elected a leader and heard that majority. One more log
entry proves that no such leader existed yet. It costs a Raft round trip, and gives the report a durable commit time. This is
an argument on paper; we did not build the other way.

**Revocations do not wait for a checkpoint.** They are pushed when applied, and relays confirm at once.

**Bulk work yields to a pending revocation.** Testimony from the first relays, and the reissued cards, entered the log
before the last relay had confirmed, and so ahead of the commit entry. Now they wait up to 750 ms. Whole `postern revoke`
commands for 3,000 devices, 60 relays, 500,000 grants, nine in each run, runs alternating, load average 70 to 100 on 32 cores
(`postern status` took 65 to 78 ms):

| | run 1: median (range), ms | run 2 |
| --- | --- | --- |
| Bulk work at once | 247 (175-263) | 245 (159-349) |
| Bulk work yields | 183 (121-210) | 141 (88-265) |

**Reads need proof too.** At first only changes went through the log. Reading the code again showed that a deposed leader
would say "no such device", or refuse an invite for good, for something that its successor had added. Such answers now wait for
the next entry. Strangers and refused joins wait for the regular checkpoint, so that they cannot fill the log.

## Handing a lease back

In a rolling restart commits took 7 s at the median, since each old boot's lease was waited out. On SIGTERM a relay now voids its lease,
fences, and says so on its lease link.

| Danger | Answer |
| --- | --- |
| A lease is on its way | The relay throws away the nonce that it answers, reads that link no more, and dials no other |
| Replay, or a clone | The frame names nothing. It ends only the leases given on its own TLS connection, so even a twin with the same boot id keeps its own |
| A frozen worker | Only the worker can say it, after the fence. The supervisor kills one that takes 1.5 s, and that lease is waited out |
| A new leader | It still waits 10.2 s, since a hand-back is not logged. So restarting the leader still delays commits |

Letting the next boot speak for the last would cover crashes too, but a copied folder looks just like a next boot. That fell on paper.
The simulator stops relays with bytes queued, and lets them live or freeze for up to 12 s afterwards: 6,000 seeds passed. With the voiding
and the fence taken out, 3 of 1,000 broke P2.

## The tests can fail

Each rule was taken out in turn, and `cargo test -p postern-authority` run.

| Taken out | Caught by |
| --- | --- |
| The wait-out (cut to a tenth) | `a_silent_holder_is_waited_out` and four more |
| The new leader's wait | `a_new_leader_signs_at_once_but_waits_out_a_whole_lease` and one more |
| One holder for each boot | `a_new_boot_does_not_confirm_for_the_old_one` |
| A majority has saved it | `a_majority_must_have_saved_it` and one more |
| The hearing | `nothing_is_signed_until_a_majority_of_witnesses_is_heard` and one more |
| Asking witnesses for what they have | `a_restore_forgets_no_committed_revocation_and_reuses_no_number` and three more |
| Hearing again after a recovered placement | **Nothing, at first**: the relay spoke before the first hearing had ended. `an_empty_log_recovers_the_network_from_its_relays` now holds it back, and catches it |
| Proof before an answer from local state | `a_leader_that_may_be_deposed_gives_no_answer_from_its_own_state` |
| Serial numbers | `a_dropped_proposal_costs_only_time` |
