# restore-640: a held-up list undoes a later leaving

**Found by** an independent reviewer of the fix of restore-425. Rank 1.

**How it showed.** A nightly job's roster is held up in a blackout, and the job tries again while it exits with 3, as the manual says. An admin takes a phone out of its mission. The job's next try puts it back, and it collects last night's orders. That went four ways on the real programs:

| the admin's request | why it lost |
| --- | --- |
| A newer roster, once the relays are heard | It was logged, "takes effect before the first delivery", and had no mark |
| `mission leave`, at that time | The same |
| `mission leave`, held up too | Its repeat lifted its mark, since only lists were put in order |
| A newer roster, held up too | The job's list was logged, but pending behind the admin's mark. So the job repeated it after deliveries had opened |

**Fix.** A sync or a leaving that takes something away, while a list that can undo it is held up, gets a mark behind that list. A list that has had its turn, while something that it can undo is still held up, is answered at once: it is logged, and must not be repeated. A new mark is dated after the lists that can undo it, so a new leader's clock cannot turn the order round.

**Wrong guess.** The scene first passed. A roster without employee ids keeps a leaver out, since the row may be a namesake's. That is also why restore-425's scene does not show the last way.

**Also weighed.** A mark for every sync that is logged behind a held-up list. The job's own second try would then earn the last word.

**What it does not cover.** The new mark was proposed just after the request's last change, so the leader could fail between the two. That is [restore-750](restore-750-leaving-loses-its-turn-with-its-leader.md).

**Cost.** Such a list exits with 1 though it is logged, and its invites come with the next sync. An admin's leaving must be repeated once more.

**Tests.** The scene marked restore-640 is heavy, and failed in all four ways. So did `a_held_up_list_opens_nothing_by_undoing_a_later_leaving`. `an_overtaken_list_is_not_to_be_repeated_and_earns_no_last_word` came with the fix. No test has two leaders' clocks differ.

**Review.** On real programs, a leaving and a newer roster through the admin API had the last word. With a key they did not: restore-840.
