# A test cluster without nodes did not reserve the ports of its first node

- Status: fixed
- Rank: 3
- Found by: a CI run

**Symptom.** `BackupRestoreTest` failed once, because a port of the node that it adds after a restore was in use.

**Cause.** A random base port was checked and reserved only for the processes that the cluster started with. Another test could choose the rest.

**Fix.** The ports of one node are always reserved. Those of further nodes that are added later still are not.

**Failed attempts and cost.** None.

**Test.** None of its own; the clash depends on the random ports of concurrent tests.
