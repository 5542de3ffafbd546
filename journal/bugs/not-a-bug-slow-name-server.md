# Slow name look-ups do not make the authority elect again

**Suspected** by reading: a node gives a probe's link 4 s, and a look-up can take 5 s.

**Run.** Three nodes on real processes, named by a host name, with every `getaddrinfo` delayed by 5 s. The leader was killed and restarted twice in 90 s. There were three terms, one for each leader.

**Why.** The resolver keeps a slow answer for the next dial, so only a node's first dial of each name waits.
