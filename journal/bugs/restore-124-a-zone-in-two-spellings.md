# restore-124: `North` beside `north` counted as a second zone

**Found by** an independent tester of the operator's tools, by reading.

**How it showed.** While a network had fewer than three zones, `relay add` took `North` as a new one. Two of a partition's three copies could then share a site.

**Cause.** Zones were compared by exact text, unlike names.

**Fix.** `relay add` refuses a new zone that is another spelling of a known one, and gives the spelling. A network that already has both keeps both.

**Test.** The scene `test_a_zone_in_another_spelling_is_not_a_second_zone`.
