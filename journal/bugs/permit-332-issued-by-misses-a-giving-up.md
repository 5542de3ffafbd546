# permit-332: `--issued-by` left a key's giving up of a held-up request

**Found by** reading. Rank 2. Fixed in part.

**How it showed.** An outage held a phone's revocation up, and a stolen admin's key gave that up. After `revoke --issued-by`, the phone went on collecting.

**Fix.** To give a request up counts as resuming what it named. So the command suspends those phones and edges, unless a good key has resumed them since, and lists the request to be repeated.

**Not chosen.** To close deliveries again: that stops a whole network for one phone, and a mark can only be set before a reign's first lease. To carry the request out: it may have been given up rightly.

**Long requests.** A mark kept 200 characters of its request. It now has up to 12,000 bytes, some 600 phones, and the giving up logs them all. No bound can be lifted whole: relays keep 256 KiB of marks, and any key can set a thousand. `issued_by_suspends_hundreds_that_a_given_up_request_named_and_says_if_there_were_more` failed without that.

**What is left.** Names beyond those, an operator's key and another `--issued-by` are only listed, under *NOT undone*, which also says when names are lost.

**`confirm-time` cannot be undone.** The key does not choose the time: the command takes the authority nodes' own wall clocks. The network's time never goes back, so what a step has ended stays ended, and a time that was unknown has no earlier value. A wrong one is mended as any is, by setting the clocks right and confirming again. The answer names each step that the key has confirmed, until a key that is not revoked has confirmed the time after it (`issued_by_names_the_keys_step_in_time_until_another_key_has_confirmed_the_time`).

**Test.** `issued_by_suspends_what_the_key_has_spared_by_giving_up_a_request`.

**Review.** A reviewer read the fix, and tried nothing new. A second one added a scene for the admin API's `not_undone`, and removed the console's line for it, since the console cannot ask for `--issued-by`. What is left is permit-671 and permit-673.
