# app-16: joined at `index.html`, the app did not start offline

**Found by** an independent tester of what the code assumes of other software.

**How it showed.** Locking it with no network ended on the browser's error page.

**Cause.** The service worker keeps the page only under its folder's address.

**Fix.** It looks `index.html` up under that address.

**Test.** `test_app_at_index_html_does_not_start_offline.py`.

**Review.** Read, and its scene played.

**Second review.** Joined at `index.html?x=1`, the app started offline at four addresses.
