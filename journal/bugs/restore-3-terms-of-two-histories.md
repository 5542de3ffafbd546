# Restoring one node deadlocked all three, or rolled the others back

**Found by** an independent tester of the operator's tools.

**How it showed.** The nodes had once lost their data, so the last backup had a higher Raft term than the log. One node was restored from it. Either it won the
election and the two live nodes dropped their logs, or no node served again.

**Cause.** The backup went into Raft under its old log id, so terms of two histories were compared. The node also made up a vote from that id. If the vote named the present
leader, that leader took it for its own, and neither committed nor made way.

**Fix.** A backup now lies beside an empty log, and Raft never sees it. The nodes compare checkpoints, whose numbers go on across histories. If another node has a log as new, the backup
is set aside and its node joins like a wiped one. Otherwise the newest backup begins a new history, above every term and index of the three.

**Relatives.** A disk snapshot from an earlier history did the same as the backup. A starting node now drops a log that is longer by its terms and older by its checkpoints. And a leader
that is told of a vote for itself in a term that it never reached steps down.

The seeded test found one more: a log from an earlier history that is shorter than the leader's, and ends in a higher term than the leader's snapshot. openraft's task panicked on that
snapshot, and the node ran on without it. A node that knows that it has lost something now drops its log whenever another is longer, any other node does so on meeting such a snapshot, and a node whose Raft has died exits.

**Tests.** `one_node_from_an_earlier_history_rolls_nothing_back_however_high_its_terms`, and the unit tests in `histories.rs`.

**Cost.** A damaged or rolled-back node fetches a whole snapshot. The node whose backup is used starts twice. Every start decodes the entries since the last snapshot once more.
