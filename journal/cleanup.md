# Cleanup

**Problem.** About 160 objects a second become garbage beside 16 million live ones. No needed object may be
deleted, whatever pauses and however clocks jump. The options below were compared by arithmetic; the soak in
[the cluster benchmarks](cluster-runs.md) measures the chosen one.

**Finding garbage.**

| Option | Cost at the reference load | Verdict |
|---|---|---|
| Mark and sweep | Walks 360,000 retained versions and lists 16 million objects per pass | Kept only for orphans, where it walks the ledger instead of the versions |
| A log of dropped objects | Follows the garbage | A pack is shared by 20 tables, so no commit knows that it dropped the last file. A restore must also take entries back. |
| **A ledger with reference counts** | One record per object, on the tree's rightmost path | Chosen. Subtree summaries lead to the garbage. |

A record's lifetime is a range of versions, so pins and tags need no walk: an object is garbage when no retained
version is in its range. A pin therefore holds its own version, and not everything after it as a plain watermark
would.

**Pins without clocks.** A list of pins with expiry times needs a wall clock and grows with the readers. The
retention record instead has generations of five minutes, each a bounded set of versions. A generation is dropped
when enough later ones have closed, each timed by whichever node closed it, on its own monotonic clock. A failover
loses at most one generation's progress. A pin's id only encodes its version.

**Metadata packs.** Copying survivors into the next ordinary pack would copy all live metadata, 5 GB at 16 million
entries, every five minutes. Survivors go to checkpoint objects, which are rewritten only when half of their bytes are
garbage. An off-sequencer checkpointer was rejected: it needs a map from old to new references, and followers would
miss the moved nodes and fetch them during queries.

**Restore against cleanup.** A restore revives a dropped object, and a paused collector could delete it afterwards.
The collector therefore first commits the object's removal from the ledger. Whichever of the two commits second is
refused.

**Wrong guess: an idle warehouse comes to rest by itself.** It went from version 33 to 46 in three idle hours of a
test. Expiring versions is a commit, which supersedes a version, which expires an hour later. The index is now trimmed
only when there are objects to delete, and a checkpoint waits for eight old packs.

**Wrong guess: one ledger walk per million listed keys is cheap enough.** At 60 million objects that is 3.6 billion records per
pass, and any error started it again. The listing is in key order and the ledger in version order, so they cannot be merged.
A second index by key would add a random tree path to every commit, and exact 64-bit hashes would take 480 MB. The scan now
fills one Bloom filter, 90 MB at that size, and adds only newer records for each chunk. A false positive keeps an orphan, which is safe,
and each pass has a new salt. The cursor is in memory: with a random start, a failover needs no record in the catalog.
