# repair-821: merges bring back the expired headers that a relay has dropped

**Found by** the simulator, seeds 6100001085 and 6100004267 of commit 7d748a7e, as "stuck on repair". It was not shown on real programs. Nothing was lost, and no answer was wrong.

**How it showed.** The same few expired headers went from relay to relay for as long as the run lasted, and were written each time.

**Cause.** An expired header stands for its ancestors, which the expiry pass drops within 2 s. A summary did not say so, and a peer that still had them sent them again. That ends once all have dropped them, but in two cases they never did:

- A stolen phone asked every 0.7 s and signed for nothing. Each relay got the headers back from another before that one's pass.
- One relay had a false receipt in place of the last header, so it kept the ancestors for good.

**Tried, and taken out.** A summary names the runs that its expired headers stand for, in `stood_for`. The peer traces their ancestors with the code that the expiry pass uses, and leaves them out. So it leaves out only what the asker would drop. A relay of 0.5.0 ignores the field, and sends them as before.

**Not chosen.** To turn the headers down on arrival: they would still be sent. To list the parent's run as held: the peer would send the runs before it, which the asker could then neither trace nor drop.

**Why it was out.** Both seeds passed with it, and so did 6,000 fresh ones. But `a_revoked_recipient_buys_no_unbounded_work` then failed: 17.4 MB were allocated at once, where 16 MiB are allowed. We first blamed the walk over spans. More likely it is the new field's 24 bytes in each of 20,000 summaries, which was not tested. A smaller field may do.

**Fix.** The same design, with the list in a boxed message of its own that only edges with such headers have. A summary grows by 8 bytes in memory in place of 24, and that test passes. So the second guess was right. An edge with no header and nothing expired is not walked, since two more looks at each span broke `many_spans_are_summed_up_and_compared_in_many_steps`.

**Tests.** `no_merge_brings_back_the_ancestors_that_an_expired_header_stands_for`, and `a_peer_leaves_out_the_ancestors_of_expired_headers_and_nothing_else`.
