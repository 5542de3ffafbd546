# A standby's first ticket left members out

**Found by** an independent tester of standbys.

**How it showed.** On a slow link, a standby's first ticket for a mission named 1 of 82 members, and the order was *accepted*.

**Cause.** An ordinary order gets its recipients from the answer to a greeting that left after it was queued. A ticket took them from the store, however old that was. The command and the gateway each waited a little, and then went on.

**Fix.** A ticket has the order's rule. `Client::learn_members` greets anew, and waits for a fresh lease and the whole directory. The library, the command and the gateway all use it, and fail with the temporary `members_unknown`.
A device that is offline connects for the call, so `sync` followed by `prepare` still works.

**Tests.** The scene `test_standbys_first_ticket_leaves_members_out`, and `members_are_known_only_from_a_whole_answer_to_a_later_greeting`.

**Dropped on paper.** Waiting only for a process's first directory leaves a running server that is cut off as wrong as before. Leaving a ticket open for joiners lets two copies give it different recipients.

**Cost.** A round trip for each ticket to a mission. Greetings for orders are 200 ms apart, so the order itself can leave that much later.
No ticket for a mission is made without a relay, or while the authority is out. Its order did not leave then before, either. [phone-210](phone-210-order-stops-mail-in-an-outage.md) has since ended both.

**Review.** 400 tickets, 100 at a time, all came, and each ticket straight after an invite had the new member. A frozen relay delayed one by 5.4 s. Elections showed phone-233.
