# custody-59: a relay whose name had gone to another could not be written off

**Found by** the simulator, in seeds 60010764 and 60026943, and then shown on real processes with no restore.

**How it showed.** A seized relay is revoked, and its replacement gets the same name. If the other two custodians are not both whole, they wait for the old relay's copies, and `status` advises `relay write-off NAME`.
That named the new relay. It was refused as running, or was written off in the old one's place, and the partitions stayed *delayed* for good.

**Cause.** Commands knew a relay only by its name, which means its present holder.

**Fix.** Every relay can be named as `NAME@ID`, and messages do so for one whose name has gone to another. A write-off by the bare name is refused while an earlier holder still keeps a partition.

**Wrong guesses.** We first took it for a write-off that the restore had lost. Refusing to reuse such a name was dropped, since a restore can bring two holders together, and a network that is stuck today would have stayed so.

**Test.** The scene `test_a_revoked_relay_can_be_written_off_once_another_has_its_name`, which failed before.

**Cost.** None was measured. The simulator's operator now writes off every id that a dead host has had.
