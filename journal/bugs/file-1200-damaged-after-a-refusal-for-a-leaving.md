# file-1200: a file was called damaged after relays refused it for a leaving

**Found by** seeds 7410200 and 230000553, and about one fresh seed in 600.

**How it showed.** Relays stored an order, and its sender missed the answer. It then heard of a leaving, and relays refused the files' pieces as blocked. The sender ended the files as *unknown*, with no fence, since another copy of it may have sent them whole. Later the order was delivered. Its recipient waited for the files, so the sender fenced them as orphans, whose only word was *damaged*.

**Fix.** The sender keeps why it ended such a file, until the file expires. The orphan's fence is then a leaving's, which phones on 0.6.0 know too, and the recipient hears `not_member`. A fence at the refusal would have been shorter, but could destroy a file that a backup's original has had accepted.

**Test.** `a_file_that_relays_have_refused_for_a_leaving_is_not_called_damaged`.
