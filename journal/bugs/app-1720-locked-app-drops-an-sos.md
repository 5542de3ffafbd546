# app-1720: a locked app gave up an SOS in silence

**Found by** a review of the SOS, and confirmed in Chromium.

**How it showed.** A worker calls for help while offline, and the app locks. Meanwhile she has been moved, or her lead's phone has been replaced. When the phone connects, "Your SOS has not left yet" goes from the lock screen, as it does after a success. Nobody has the SOS.

**Cause.** The app stayed open behind its lock only while a copy was queued. The copies failed with the first news from a relay, and an SOS is redirected only once the phone has caught up. The app had closed by then. A replaced phone keeps its name, so that case was not redirected at all.

**Fix.** An SOS that has left for nobody keeps the app open until its failure is in the history, and the directory has been followed since. A replaced phone no longer counts as reached. If the SOS has failed for good, the app closes, and its lock screen says so.

| for an SOS that has failed for good | why, or why not |
| --- | --- |
| Stay open until someone is in reach | The keys would stay in a locked phone's memory for as long as she is in no mission |
| **Close, and keep a reminder outside the lock** | Chosen. Unlocking redirects it, if anyone is in reach by then |

**Test.** "an SOS behind the lock goes to her new lead, and to a lead's new phone" and "the lock tells of an SOS that has reached nobody", in `app/tests/calling.js`.
