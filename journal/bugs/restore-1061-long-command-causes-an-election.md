# restore-1061: a long command deposes the leader

See [elections](../elections.md).
