# phone-133: an unreadable first page stopped the phone for good

**Found by** a reviewer of the fixes for [phone-59](phone-59-lost-first-page.md) and phone-122, between which it fell.

**How it showed.** Every call said `disk I/O error`. The same page as zeros was mended.

**Cause.** A new first page was tried only if SQLite called the file damaged, and trying it read the old page.

**Fix.** If SQLite cannot open the file, and a second read of that page also reports a lost block, the page counts as zeros. The new one is still proved on a copy, and is not written if the old one can be read by then.

**Test.** `test_an_unreadable_first_page_is_mended`.
