# Catching up over a round trip of 2.5 s is slow, and ends

Thirty senders keep a distant phone's mailbox full of bundles that are valid for 10 s, behind which waits an order of 200 KB. The scene is `test_an_expiring_backlog_does_not_end_every_link_of_a_distant_phone[far]`.

It passed again, in 90 s with its set-up. Four earlier runs were caught up after about 55 s.
The phone hears *delayed* or nothing until then, so no answer is wrong. The fence must reset a link that holds an expired byte, and each new link costs several round trips.
