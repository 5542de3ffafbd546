# phone-181: a chunk after a long greeting passes a tiny budget's allowance

**Open.** Found by counting greetings in the simulator. No seed has failed by it.

**How it shows.** A usual greeting takes 1.1 KB. With a challenge, or long lists of gaps and partial bodies, some took up to 3.3 KB. A whole chunk behind one of over 2 KB passes the allowance of a budget of a few bytes, by about the difference.

**Cause.** Only the Welcome's news is sure not to come again. Every call's greeting may have the rest, and without a chunk behind it such a phone would [never get mail](../one-scheduler.md#the-allowance-is-spent-once).
Both promises can hold only if relays send parts of chunks. Withholding the chunk for the first few such calls would make it rarer, and those phones as many times slower.

**Tried.** With no chunk after a long greeting, this bug's test passes and `mail_comes_though_every_greeting_is_long` fails. The greeting and the chunk of those two tests are 19,576 bytes, where 19,385 are allowed, so no choice of the phone's meets both. Parts of chunks were not built.

**Test.** `a_chunk_after_a_long_greeting_keeps_to_the_allowance` is expected to fail.
