# check-651: P5 failed a backup that showed what it held

The simulator showed it, with seed 5750009904 at `ee5c7626`, and a reviewer traced it. The product was right. Rank 3.

**How it showed.** A gateway was handed a bundle and backed up before it showed it. An older backup then ran, and got a later bundle from another branch of the sender. The newer backup took over, and showed the first.

**Cause.** `branches_go_by_time` compared deliveries across the recipient's restores.

**Fix.** It passes a bundle only if the copy that shows it was handed it before the later one came, and has never had that one. The seed's history then holds. To pass whatever the recipient has forgotten would have hidden a true overtaking.

**Test.** `a_backup_may_show_what_it_held_after_a_later_bundle_that_it_never_had`.

**Review.** By reading, the allowance hides one case that P5 forbids. A backup holds *x* unshown, an older one gets *m* and then *y*, and the first takes over and shows *m* and then *x*, unmarked. Only *y* is compared, which that backup never had. Now every earlier delivery is compared, and not only the youngest. Test: `a_backup_may_not_show_what_it_held_after_any_later_bundle_that_it_has_shown`.

**Review.** A second reader has read the comparison with every earlier delivery. It is stricter than before: the conditions are the same, the youngest is still among those compared, and the shortcut by `last_sent` follows from the first condition. The planted story has both a passing and a failing order.
