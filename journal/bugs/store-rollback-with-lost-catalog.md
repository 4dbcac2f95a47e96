# Some losses of the store cannot be told from its earlier state

- Status: a limit of the design
- Ids: K6, K7, K10
- Rank: 2
- Found by: the developers (models), from the code, and an independent tester (a model), testing the known bugs

## Symptom

1. The store loses its last packs, and the catalog is lost. `catalog restore` discards those commits without `--accept-data-loss`.
2. The store's disks are rolled back while the catalog is lost. Commits and revocations are undone unnoticed.
3. Another vendor's store is rolled back, or its URL is pointed at a copy, and running nodes do not notice.
4. A member of an external ZooKeeper starts on an old disk. Two members of the bundled store run on clones of one disk. A store with one member loses its disk.

## Cause

The catalog and the store are the only durable state, and each guards the other. Nodes may start with empty disks.

## Fix

The first case is narrowed. Within 10 s after the last commit, `PublicationRecorder` stores a version marker that proves its pack published, so a restore refuses its loss. Before that, the objects equal those of a crash between the marker's PUT
and the pack's, after which a restore must work without the option. A proof before each acknowledgement would put a second PUT in sequence into every commit, and the store can lose that object too.

No fix is possible for the others:

- In the second case, all remaining state equals that of a warehouse whose catalog was lost at the earlier time, which a restore must accept. A third durable party would be needed.
- S3 gives a client no write position, so in the third case a PUT to the copy gets the same answer as one to the store. Only reading earlier objects reveals it, which a new sequencer and `verify` do.
- Lockstep runs no code in an external ZooKeeper, so it cannot keep a member from voting. Nodes compare its content with the store instead, and [adopt what it lacks or refuse](../../docs/operations/catalog.md#restarts-and-lost-disks).
- A clone has every byte of its original, including any id, and a member must be able to move to another machine. One member has no second copy to recover from.

## Failed attempts

None.

## Tests

`PublicationRecorderTest` covers the first case.

## Cost

One PUT whenever the warehouse becomes idle for 5 s.
