# Converting a phone's store: alone, and in steps

Format 5 is the first that rewrites records, where earlier ones only added fields. A review tried it as an upgrade really goes.

## Alone (phone-150)

**The problem.** A release reads the format only as it opens. With an application on 0.4.0 still running, one command of the new release converted the folder under it.
A follower then stopped at its next receipt, as *delayed: store*. A sender added a bundle in the old layout, and every later `send` and `outbox` failed with `damaged`, for good.

| option | verdict |
| --- | --- |
| Leave a record that the old release cannot read | It would say `damaged`, on which an application may wipe the folder. And a status command would stop a running server |
| Rename the table | The old process gets `io`, but still stops |
| **Raise the file's version only under SQLite's exclusive lock** | Chosen. Each open connection holds a shared one, in every release. The old process goes on, and the new one says what to do |

Two new processes would keep each other out in the same way. So each closes, and tries again after a random pause, for 10 s.
