# An authority node's data vanishes while it runs

## The problem

The log's writer kept its file open, and a sync succeeds on a file that has no name. With `data/` deleted under all three nodes, 0.1.0
confirmed further changes, and a restart left 1 operator of 22. Swapping the folder, or copying older files over it, did the same.

## Options

| option | verdict |
| --- | --- |
| Notice, and exit as a relay does | Honest, but when it happens on all three nodes their memory is the last copy of what was confirmed, and exiting destroys it |
| Notice, and write the files again from memory | Chosen. The log and the state are both in memory in full |

Before and after each batch the writer compares the path's device, inode, length and date with what it left, and the same for the
snapshot. The inode alone misses `cp` onto an existing file. The change time would fire on the `chown` of an upgrade, so it is the
modification time. An idle node checks twice a second. Nothing is confirmed until both files are back, the snapshot first, since the
log may begin where it ends.

The first design asked Raft for the new snapshot. But Raft's core waits for the log when it saves a vote, and the log would be waiting
for the snapshot. So the position of the applied state now changes on the host thread together with that state, and a snapshot can be
taken without Raft.

## What remains

A node that is killed between the removal and the repair, under a second plus the time to write a snapshot, starts as a wiped node does.
Files outside `data/` are not watched. Damage that changes neither length nor date is found when the file is next read.
