# roster-23: an old last day with a short year in front can pass for one to come

Ended in [declared-rosters.md](../declared-rosters.md).

**Found** while fixing [roster-19](roster-19-short-year-in-front.md), of which it is the rest.

**How it shows.** In 2027, a roster's only last day is `24-03-28`, meant as 28 March 2024. It is read as 24 March 2028, and she stays.

**Why it stays.** The file is byte for byte that of a Dutch office with a contract that ends next year, and that reading is the nearer to today. A daily sync meets her leaving while it is recent, and stops then. `--date-order ymd` reads the file rightly.

**Test.** `a_lone_old_date_with_a_short_year_in_front_keeps_no_leaver_in_the_open_bug_roster_23` is expected to fail.
