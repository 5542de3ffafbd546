# Long jobs, and what waits for them

Since 0.7.0, [a hub's edges change in parts too](hubs-in-parts.md), where below one device's edges are never split.

## The problem

An adopter's trial set 1,200 missions that one device led, with 40,000 members in three missions each. That took 165 s. Meanwhile `mission leave` gave up after 30 s and blamed a silent leader,
and `status` said that all was well (new-8). There were three causes:

- Rules went mission by mission, and each part looked at all its members' edges. The lead has 80,000, so they were looked at 1,200 times.
- A request kept its lane until its last part. Four kinds of request had four loops for their parts, and only the renewal's let others in.
- A request that waited for a lane heard nothing.

## Options

| option | verdict |
| --- | --- |
| Restrictions take no lane, like `revoke` by name | No. A release or a `--until` that is planned just before one would undo it |
| Keep jobs in the log, for any leader to finish | No. It needs a stored format for each plan. A repeat finds what is left anyway, and tending makes edges fit meanwhile |
| Each part sets its rules again, with the lane left in between | No. A later part would put back a rule that a restriction has just narrowed |
| **One `Job`, which gives way between its parts** | Chosen |

A change of rules now sets them all in its first part, and later parts only name members, each once. Those have no plan to go stale, so anything may pass them, as it may a renewal.
A change of members, an import and `--issued-by` let only restrictions pass, and check each part for them: a leaving that has overtaken a roster wins, and a resumption stops for a later suspension.
A job tries for its lane no sooner than the next poll, so waiting requests go round in turn.

## Results

`test_a_leaving_commits_while_1200_overlapping_missions_are_set` repeats leavings while `--talk leads` and then `--talk none` are set. One run each, on a loaded machine, and the new code in the dev profile:

| | the leavings |
| --- | --- |
| 0.4.0 | The first exits with 3 after 30 s |
| Now | 0.1, 2.0, 0.1, 0.2 and 2.6 s. The whole scene takes 14 s |

We take the slow two to have waited for the entry with the lead's 80,000 edges, since one device's edges are never split. We did not measure apart what looking once and giving way each gain.

## Wrong turns

- `mission set` first planned with no lane at all. The model's overlaps found a refusal that neither order of the two commands gives. It now leaves the lane only if its forecast takes more than one step, and plans again.
- An import's first part took four batches, so an import of 14,000 rows told of no progress while the log was stuck.

## What a second reader found

Each has a test in `permissions::overtaken`, which failed before its fix.

| what overtook a job | what went wrong | now |
| --- | --- | --- |
| A leaving of someone who had left before | It logs nothing, so the job saw no leaving and put her back | The lanes note whom each leaving names. Logging it anew would have moved the date of the first, which releases go by |
| `mission set --talk all` | The rule and the job's joiners each kept to the limit of edges, and passed it together | Each part checks the limit. Making wider rules wait would hold up `--talk leads`, which may narrow one mission and widen the next |
| `suspend --issued-by`, past a demotion | The job dropped the demotion like a joining, so a resumption brought back a lead | Only what gives is dropped |
| The same, past a resumption that was still searching | The resumption counted suspensions only from its first part, and lifted that one | It counts from when it took its lane |
| `device replace`, past a suspension | The later part named the old phone, and tending closed the edges only after the commit | A part looks the phone up anew |
| The job's own repeat, on a new link | It left the first attempt's members to that attempt, and answered with a number that left edges open | Requests that cut off one key take turns. Other keys' still overtake |
| A lost leader | The repeat of a previewed `--issued-by` was refused, since its own first part had changed the selection. A new command then named no earlier part | A request that has begun is not compared with its preview again, unless it resumes |

A move now overtakes a change of members too, unless that changes the same device: the two then commute.

## What was left in 0.5.0

[Rounds](bugs/permit-140-syncs-wait-for-a-change-of-members.md) have ended this.

- A roster and a sync of grants can take away too, but wait for a whole job that changes members (permit-140). We worked both out on paper.
  A roster speaks of every device, so it could only end the job, and would have to do so before it knows whether it is refused itself.
  A sync would judge edges of which one end has moved: it would skip rows that either order grants, and withdraw edges that both missions permit.

## What waits for a job, as of 0.5.0

A command that looks at over 32,000 edges is a job.

| command | waits for |
| --- | --- |
| `revoke` or `suspend`, by name | Nothing |
| `mission leave`, `mission set`, `revoke` or `suspend --issued-by` | One part of each job. What it closes stays closed when the job goes on. `--issued-by` also waits for an earlier one of the same key |
| `mission move`, or a `mission join` that takes the lead away | The same, and all of a job that changes one of its devices or selects by `--issued-by` |
| Any other change to members, grants or quarantine | One part of each job, and all of one that changes members or selects by `--issued-by` |
