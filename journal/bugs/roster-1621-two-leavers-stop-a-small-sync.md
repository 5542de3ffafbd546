# roster-1621: an ordinary day of a small organization looked like a damaged file

**Found by** `model::month`, in 8 of 500 seeds, and in 3 of 300 more.

**How it showed.** In a company of 100, one person left a team of nine where all talk, and another moved out of it. That ended 33 of 283 edges, and the sync stopped.

**Cause.** The guard was wrong, and not the month. It allows two leavers a day, but measured their edges by the average device's. Such a member has five times as many.

**Fix.** On top of its tenth, the guard allows the team's edges of up to three devices whose only mission is one where all talk. If there are more, it allows none of theirs, so larger damage is judged as before. A lead of a mission with another rule, a server of several missions and explicit grants get no allowance, and nearly all edges may still never end. A network in which every team is like that has always let three such rows pass.

**Not chosen.** A higher share or a floor of edges. Either would let a small network lose its dispatch server unasked.

**Tests.** `two_who_leave_a_team_where_all_talk_are_an_ordinary_day_but_four_or_a_server_are_not`, `no_guard_stops_a_day_on_which_two_leave_the_one_team_where_all_talk`.
