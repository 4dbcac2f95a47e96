# Changing the bundled store's members

## Problem

A key's shard was its hash modulo the number of members, on a ring in list order. A disk refused any other list, so no member could be added or removed, and two neighbors in one zone took a shard's majority with them.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Joint quorums over the old and the new ring | The textbook change for CASPaxos. A new modulus moves about three quarters of all bytes, each disk holds both copies meanwhile, and every request has two quorums. |
| 64 or more fixed shards | Moves little, but a listing asks every shard, so a store of three would pay 64 times the requests. Existing disks would need a conversion. |
| **Move one replica of a shard at a time, and double the shards when there are more members** | A moved replica is a replica that [restarts with amnesia](store-replication.md#acceptors-that-forget), which the protocol already tolerates. |

## Design

The placement is a register of the store itself, so its changes have one order. Each request names its shard's epoch, and a replica refuses any other. Members exchange placements on such a refusal, and once a second with a random peer.

1. A *learner* copies the shard while the old replica still votes.
2. The learner takes its position, and catches up. That needs a fence at both other replicas, which have then stored the epoch. Every majority of the former replicas contains one of them, so the replaced member need not be reachable.
3. Once the newcomer votes, the replaced member deletes its rows.

A split changes no row: a disk keeps a key under the shard of the first placement, and scans filter by hash. Zones use the same moves, starting from the ring, so founding a store needs no agreement on them.
Adding a thirteenth member to twelve moves at most 6 of 72 replicas.

## Cases that the first design missed

- **A planned move counted as a lost disk.** A write on only the replaced member and one other was lost if that other was wiped before the newcomer had copied it. The newcomer now also copies the replaced member, and serves no other catch-up until then.
- **A split lost the [watermarks](store-tombstones.md),** so an old disk could revive purged keys. New shards inherit them. A member resets them before it deletes a shard's rows, because they declare every missing version deleted.
- **Three new processes could found a shard of their own,** as they could before. An empty disk now takes a peer's placement, and founds a store only when all listed members answer and none has one.
- **An identity by list position** let a replacement vote beside the member that it replaces. An empty disk now finds its id by its URL in the peers' placement.

These were found by reading, not by a test.

## Tests

`ShardMoveTest` increments a counter by compare-and-swap while members change, messages are lost and disks forget. Five planted bugs were caught: a newcomer that serves catch-ups too early, that skips the replaced member, or that votes at once; a replica that ignores the epoch; and a split without watermarks.
Directed tests caught all five, and the random one none of them.
An independent tester (a model) ran 10,322 operations through seven changes with kills, pauses and wiped disks on real processes. Nothing was lost or revived. A client without retries got thirteen 503s, probably from the removed member.

## Limits

A shard tolerates no second failure while its newcomer catches up. A store of one or two members cannot grow, since that changes the number of replicas.
