# `--date-order` was ignored for dates with dots

**Found** by an independent tester of the libraries. A grant until `03.11.2027` under `mdy` lasted eight months too long, and `1y 6M` was a year and six minutes.

**Cause.** Dots forced the day first. The check for a bare `M` looked only at lengths of one unit.

**Fix.** A given order always holds. An order that a file shows is kept apart for dates with dots and for others. A bare `m` after years is refused.

**Test.** `a_given_order_holds_for_dates_with_dots` in `date.rs`, and `doubtful_lengths_name_their_cause` in `duration.rs`.

**Cost and limits.** None found.
