# Refused calls kept a download from ending

**Found by** an independent tester of the clients.

**How it showed.** An application made a refused call twice a second. A photo of 500 KB had not come after 60 s and 6 MB.

**Cause.** Any failed transaction dropped the chunks in memory, while the link lived on.

**Fix.** They are dropped only when a transaction that took frames fails, and then the link goes too.

**Tests.** `damage::a_refused_call_does_not_break_a_download`.
