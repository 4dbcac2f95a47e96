# Erasing dead metadata without copying the live metadata

## Problem

Dead metadata nodes hold deleted values, in bounds and conditions. [The first fix](bugs/deleted-value-stays-in-store.md) retired all checkpoints after each
change. That copies all live metadata through the sequencer, so its rate was limited, and [erasure took longer with size](bugs/large-metadata-delays-erasure.md).

## Options

- *Remove the rate limit.* Erasure is timely, but a GiB of metadata, such as immutable outcomes, is copied every 5 minutes. Not built.
- *Count the dead bytes of each checkpoint in the ledger.* Each commit would edit old ledger records in the serial section, every writer would have to report each node that it
  drops, and stored warehouses have no counts. Not built.
- *Derive the live bytes from the references.* Chosen. It changes no stored structure, and adds nothing to a user's commit.

The earlier guess, that this needs a walk of all newer nodes, was wrong. A reference has the oldest checkpoint of its subtree and the subtree's bytes in checkpoints. If that
checkpoint is the node's own, the whole subtree is in it and need not be read. Only nodes whose subtree spans objects are read, on the maintenance node. The sum is exact because
a head reaches each node once: restores and clones copy entries.

## Design

1. `CheckpointRetirement` selects the checkpoints whose live bytes differ from their size in the ledger.
2. For each commit it finds about 512 KiB of their live nodes, and sends the ancestors. The sequencer descends only into those and into nodes that are newer than the search.
3. `NodeEvacuator` writes whole subtrees to the new checkpoint, and ancestors to the pack. With ancestors in checkpoints, each move would leave a dead node in
   the next checkpoint, and the rewrites would spread.
4. Once a search finds no live node, a commit drops the checkpoints. The sequencer refuses a plan of another epoch, whose head may not be an ancestor of its own.

## Results

`ErasureTest.rewritesOnlyCheckpointsWithDeadNodes` deletes a row, and then writes one every 5 minutes for 95 minutes, beside views that do not change. One run each:

| Unchanged metadata | Checkpoint bytes written before | After |
|--:|--:|--:|
| 8 MiB | 66.7 MB | 24 KB |
| 32 MiB | 293.5 MB | 31 KB |

This is the best case. One dead node costs a copy of its checkpoint, up to 512 KiB, so changes that touch every checkpoint in every interval still copy everything,
and the only limit is then 32 commits per step of the checkpointer. The effect of that on query latency was not measured.
