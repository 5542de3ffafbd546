# phone-107: while short mail waited, a budgeted phone sent no report to a new contact

**Found by** an independent tester of the clients.

**How it showed.** A phone had 3,000 short bundles waiting, and synced with 20,000 bytes. A report to a new contact, or a keyed one with failover on, was still queued after 40 calls.
No outcome came in that time either.

**Cause.** Only bundles with a position had a right to a turn. These wait for an answer before they get one, and mail took the whole budget before any question was asked.

**Fix.** While a bundle waits for such an answer, mail gets half of what is left, as it does beside other sending. And if mail has used up a budget while the outbox had any question,
the next call asks first. Its mail follows once the answers are in, or after two seconds and a few round trips. The call after that is mail's again.

**Tests.** `test_phone_questions.py`.

**Cost.** A phone that is behind with its mail and is owed receipts spends part of every second budget on asking for them, and that call's mail comes a round trip later.
