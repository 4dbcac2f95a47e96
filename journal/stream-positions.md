# Stream positions in the relation tree

A consumer needs its offset committed with its rows, and stale consumers fenced. Idempotency keys last only 24 hours, and two consumers can cut different batches from one offset. The options were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| A row in an offsets table | Fencing needs a numeric base for the whole commit, so consumers that upsert one key conflict. Each offset is also a file to compact. |
| A tree in the head | Every commit would edit one shared tree, so commits to different datasets could no longer be applied in parallel. Old versions would have no positions. |
| **An entry in the dataset's relation tree** | Chosen. Checkpoints, cleanup, backups and followers need no new code. Listing a dataset's tables also reads its positions, which matters beyond about 10,000. |

Only the sequencer compares a position. A node's provisional snapshots skip it, because an old base has an old position. Unlike a stale schema, a mismatch is recorded
as the key's outcome at once: another execution of the same request could only succeed if someone rewound the stream.
