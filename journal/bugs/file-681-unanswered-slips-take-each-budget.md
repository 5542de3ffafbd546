# file-681: slips that get no answer take each byte budget

**Found by** an independent reviewer of file-516's fix. Rank 2. It is open.

**How it showed.** Two zones were down. A phone on 8,000 bytes a call had read an order with 30 or 100 files. In 13 further calls it got none of the ten orders behind that, and signed for nothing. With two files it had all after five calls. Without a budget, a phone with 200 files signed for them in one call.

**Likely cause.** An answer to slips takes two zones. So each call leaves the same ones, ahead of the request for mail.

**Tried.** Slips got nothing of the mail's share while mail led. That brought mail sooner where slips were refused, but changed nothing here, so it was taken back.

**Test.** `test_a_budget_brings_mail_while_two_zones_are_down` is expected to fail.

**Its age.** The scene also fails on `496e881b`, so file-516's fix did not bring it.
