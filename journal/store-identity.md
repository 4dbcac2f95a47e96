# Store identity

**Problem.** Only running processes remembered which store, and which of its disks, held the warehouse. That left three gaps.

- After a restart of all nodes, a single member on an older disk passed if it had the last published pack. Other objects written before that swap could be missing.
- An idle sequencer had not seen a writer's upload, so it listed the prefix of every commit with uploaded files: a serial round trip, 25 ms at the median of the `s3` profile.
- A copy of the objects behind a recorded URL became the warehouse.

| Option | Verdict |
|---|---|
| A random id in the catalog | Tells a copy of the objects from the store, but a copied disk carries the id |
| An id bound to the directory's inode or device | Refuses a volume that was moved or mounted elsewhere, and accepts a block-level snapshot |
| A catalog entry of its own for the position | One more operation in each swap |
| Keep the LIST, concurrently with validation | Still one request per commit |
| **The write position in the root entry and in commit requests** | Chosen, and the only one built |

A position is the id of a store process and its write count. A directory holds the count of every process that ever ran on it, so a copied disk carries
exactly the history up to the copy. A replicated store reports its id with count 0, since its members check each other's disks.

An up-to-date copy of the disk cannot be told from a moved volume, and need not be: it has every write. The first swap on either directory records a process that the
other lacks, so the history cannot fork. Other vendors' stores report no position, and keep the check by URL.

**Checks.** A node checks the recorded position before its first store request; a probe before that would bind it to the wrong disk until it restarts.
A sequencer checks it at the start of a term. It adds a writer's position to those that it sends with each request, so its pack is refused wherever the upload is missing.
Recovery needs no position, because a data pack is stored after the attempt's other files.

**Wrong guesses.**

- Keeping one position per client. The response to a request that was sent before a writer's position arrived would replace that position unchecked. A client now drops a position only
  when another process has accepted a request that carried it.
- Adopting any writer's position without a request. After a deliberate rollback, one node that was not restarted would lock out each restarted sequencer. Only a position
  of the store process that last responded is adopted so; any other costs one LIST, once.

**Cost.** About 45 bytes in each swap and commit request, and one LIST at a node's start. `StoreRollbackTest` counts 0 LISTs for a commit with an upload, instead of 1. Latency was not measured.

## The read of the warehouse id

Each pack's PUT waits for [a concurrent GET of `warehouse-id`](bugs/old-node-commits-during-restore-in-place.md). The pack and its marker are each sent twice, so that single GET was often the slowest of the three.

| Option | Verdict |
|---|---|
| Rely on a read from the last seconds, and make a restore wait that long | Safety would depend on a clock. |
| Read at the writer, beside the whole commit | The root swap would no longer wait for it, so an old node would publish the commit. |
| Start the read when the intent opens | Not built. It gains the time from the intent to the seal, a few ms for a small commit, and needs a future in every intent. |
| **Send the GET twice** | Chosen. The safety argument is unchanged. |

Serial one-row commits on the `s3` profile, sent in turn to a cluster with one read and one with two, on a busy machine. Each figure is one round of 200, in ms.

| | Mean | p99 |
|---|---|---|
| One read | 73.6, 65.1, 63.8, 60.2 | 140, 110, 117, 109 |
| Two | 69.3, 61.6, 57.4, 51.7 | 116, 104, 102, 78 |

It costs one more GET for each pack. A build without any read was not measured again, so what remains on the critical path is not known.
