# permit-331: a leaver who was taken out by name came back as a lead

**Found by** the operators' model, once it had rules of its own. Rank 2.

**How it showed.** A lead was off the roster, and `mission leave` took her out of the mission as well. A roster that listed her there, and said nothing of leads, made her a lead again.

**Cause.** The command made her leaving an exception, and left its note that she had led.

**Fix.** A leaving that has been confirmed gives no part back.

**Test.** `a_leaver_who_is_taken_out_by_name_does_not_come_back_as_a_lead`, seen to fail without the fix.

**Review.** A reviewer read the fix, and tried nothing new.
