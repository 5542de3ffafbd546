# app-1722: a stall put a full phone's search for room off for minutes

**How it showed.** After a turn of 10 s, a full phone waited three minutes before it looked for room again, and its mail waited too.

**Cause.** Trying for room means writing, so each long turn put the next try off by twenty times its excess over a second. Nothing bounded that, a turn is also long if the browser stalls it, and each further long turn put it off anew. That went for the try after a deletion too.

**Fix.** A try is put off once, by 30 s at most. The one after a deletion is not put off.

**Test.** `long_turns_put_a_search_off_but_not_for_long`.
