# A disk with no free block still erases

Three relays held a phone's envelopes among 32 MiB of other mail. Another file took every free block of each disk, and again twice a second. The phone was revoked, and after 198 s none of its envelopes was in any file.

Erasure overwrites in place, and moves live records into the store's own reserve, of which each cleaned file becomes a part again. It would wait only if that reserve were spent too, which neither bundles nor grants can do. We did not reach that state.
