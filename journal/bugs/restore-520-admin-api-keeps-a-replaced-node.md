# restore-520: a running admin API keeps a replaced node

**Found by** an independent tester of the operator's tools. Rank 2.

**How it shows.** A node is replaced, and `authority list --save` is run, as the manual says. The admin API goes on working until the leader fails. Then every request gets 503, revocations too, though two nodes are up and the command works with the same file. The answer advises `--save`. A restart of the API, or the node's return, ends it.

**Cause.** Each token's `admin.toml` is read once. A client learns the present nodes only when it looks for the leader, and two of the three old ones must then agree. The console and `audit --follow` read their file once too.

**Fix.** A client looks at its file again whenever it searches for the leader, and takes the nodes there if they have changed. It keeps its own key. That is in the one client, so the console and `audit --follow` have it too.

**Dropped on paper.** To ask the leader for its members now and then would let one seized leader choose whom the client believes next.

**Tests.** The scene marked restore-520.

**Cost.** One read of a small file for each search.

**Review.** A key from a named pipe hung every command ([restore-621](restore-621-key-from-a-pipe-hangs.md)).
