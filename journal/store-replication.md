# Store replication

## Problem

The bundled store must give linearizable conditional PUTs over up to three replicas, hide the loss or freeze of one member, and lose nothing when a member returns with an old or empty disk.

## Protocol

Only the chosen design was built; the others were rejected on paper.

| Option | Verdict |
|---|---|
| Write to a majority, each replica keeps the first value | Two racing writers can each hold one replica while the third is down, and nobody can tell who won. Deletes and overwrites have no order. |
| A Raft group per shard | One round trip per write, but a frozen leader stalls its shard until an election, and logs need snapshots and compaction. |
| Fast Paxos for new keys | One round trip, but it needs all three replicas, and so does a read that trusts it. One frozen member puts every key on the slow path. |
| **CASPaxos, one register per key** | Two round trips and two syncs per write, one round trip per read. No leader, log or failover. |

The second round trip is small next to the 30 ms that the `s3` profile adds. A single member skips the protocol.

## Many readers of a new object

A read that found the two fastest replicas in disagreement repaired the key with a new ballot. That livelocked when dozens of nodes fetched one new object while its third replica lagged: each repair preempted the others, and made further reads disagree. A read now waits up to 100 ms for the third response, since any two equal ballots prove a version chosen, and the readers of one key on a member share one repair. `sharesOneRepairAmongTheReadersOfAKey` covers it; [overload](overload.md) has the runs.

## Acceptors that forget

A member cannot tell an old disk from a current one, so every start is treated as amnesia. It copies from *both* other replicas, because a write that it acknowledged may be on only one of them. The price is availability: with one member down, a neighbor that restarts cannot rejoin.

Copying is not enough. A proposer can count A's vote, A can be wiped and catch up, and only then the accept reaches B. The write is acknowledged and exists on B alone.

The first design returned a session id from prepare and checked it at accept. That misses a forgotten *promise*: A promises, is wiped and catches up; B's prepare arrives late, in B's new session; meanwhile A and C choose another value at a lower ballot, which the late accept at B then overrides. So the proposer fixes the session ids of all replicas *before* it sends prepare, and a recovering replica makes each peer start a new session before it copies. Whatever a proposal from before the restart did is then in the copy, and it can do nothing more.

Removing the session check makes `doesNotCountAVoteThatItsReplicaHasForgotten` fail, and removing repair on read makes `makesAMinorityWriteDurableBeforeReturningIt` fail.

## Tombstones

Purging a tombstone that all replicas hold lets an old disk bring the object back. The alternative rule, to drop at catch-up whatever neither peer has, loses an acknowledged write when the whole cluster restarts and the only other holder was wiped. Tombstones therefore first stayed forever; [watermarks](store-tombstones.md) now replace them.

## Placement

Shard `s` is on members `s`, `s+1` and `s+2` of a ring. With rendezvous hashing every pair of members shares keys, so one dead member would block the catch-up of all others; on the ring it blocks four.

## Storage

A file per object costs several syncs per PUT and a directory scan per listing. Objects up to 16 KiB are values in RocksDB, written by one thread that syncs all waiting writes together. Larger ones are files, so that a ranged read touches only its range and a delete frees the space at once. The HTTP server is Jetty, because Helidon refuses `Content-Encoding: aws-chunked`.

The limit was 512 KiB at first, which put every pack in RocksDB. Keys are random, so each of its compactions relocated a quarter of all values: after ten minutes at the reference load, a member had written 66 GB to hold 7.6 GB.

The first version answered errors without reading the request body. A client with wrong credentials then saw a broken pipe instead of the 403, and retried it. Errors now drain up to 32 MiB first.

## Measurements

`StoreLoad`, 20,000 objects of 4 KiB, concurrency 64, profile `none`, three processes on a shared 32-core VM with one disk. Each row is one run, with no errors or wrong reads.

| Condition | PUT/s | PUT p50 / p99 / max ms | GET/s |
|---|---|---|---|
| Cold JVMs | 2,342 | 18 / 68 / 193 | 8,065 |
| Warm | 3,295 | 11 / 44 / 181 | 11,362 |
| One member killed after 6 s | 3,597 | 11 / 76 / 253 | 8,975 |
| One member frozen for 12 s (worst maximum of four runs) | 3,242 | 12 / 60 / 1,039 | 10,311 |

- Replication is not cheap: the three processes used 1.5 ms of CPU per client request, averaged over PUTs and GETs. A warm single member used 0.23 ms.
- With 80,000 objects, an empty member was ready in 9 s and a restarted one in 4 s, JVM start included. A restart compares the whole index, so it grows with the key count.
- A single member with 2,000,000 objects opened in 1.4 s. A 1,000-key listing at a random position took 22 ms and a random GET 4.7 ms (medians, through a cold client in the same JVM).

## Throughput of small objects

`StoreLoad` (in `store-server`'s test classes) writes objects, then reads and verifies them:

```sh
./mvnw -q -Dquick -pl server/store-server -am test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath
java -cp "server/store-server/target/test-classes:$(cat server/store-server/target/classpath)" \
  dev.lockstep.storeserver.StoreLoad ACCESS_KEY SECRET 30000 4096 64 http://127.0.0.1:7500
```

These are 4 KiB objects at concurrency 64 on loopback, on a 32-core x86-64 VM with one ext4 disk that other jobs were also using.

| Store | PUT/s | PUT p50 / p99 ms | GET/s | GET p50 / p99 ms |
|---|---|---|---|---|
| One member on one core, first run | 1,439 | 29 / 97 | 4,533 | 10 / 36 |
| The same process, third run | 2,983 | 16 / 49 | 6,176 | 10 / 17 |
| One member on four cores | 5,812 | 7 / 32 | 16,424 | 3 / 14 |
| Three members, second run | 3,295 | 11 / 44 | 11,362 | 5 / 13 |

A member with an empty disk copied 80,000 such objects in 9 s.
