# roster-19: `26-12-31` was read as 26 December 2031

**Found by** an independent tester of the operator's tools.

**How it showed.** A roster saved with the year in front and in two digits kept a leaver in, with exit 0. A grant until `27-01-31` lasted four years.

**Cause.** Three short numbers were only ever read with the year last, and each such date with a day over 12 even "showed" that order.

**Fix.** If a file's last days, taken together, lie nearer to today with the year in front, and the two readings are not both past, the run stops. `--date-order ymd` settles it. A date on the command line is checked alone.

**What we dropped.** Refusing whatever can be read both ways would stop every British file, since `21/03/27` is also a day of 2021.

**Tests.** `a_short_year_in_front_is_never_taken_for_the_day`, and a scene.

**Cost.** A file with few dates can stop though its day comes first, as `27/03/29` does in 2027. One with a single old date, such as `24-03-28`, is still read with the year last: that is [roster-23](roster-23-lone-old-date.md).
