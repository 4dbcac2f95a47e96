# Prior art

**Problem.** 200 writers commit 100 times a second, each to 5-40 of 2,000 tables, while 300 nodes must
each read one version of all of them. Is there a system, or a part of one, that already does this?

This entry rests on a desk study of each project's source and documents, made before the design. Only
Iceberg with Nessie was run; its figures are in [the benchmark entry](benchmark.md#the-peer).

| System | Why it does not fit | What we took |
|---|---|---|
| Iceberg, Polaris | A commit can span tables, but no call loads several tables at one version. Three metadata files per table per commit. | Sequence numbers that order deletes against rows; field ids; recorded refusals |
| Nessie | One version for all tables, but two appends to one table conflict, and large commits starve behind small ones. Cleanup lists all storage. | A small buffer in front of shared immutable segments |
| Delta Lake | Versions are per table. | Conflicts by read set |
| DuckLake | Writers race for one snapshot id, and the SQL catalog grows with the files. | Change summaries for conflict checks; a deletion queue |
| lakeFS | The loser of a branch swap repeats its work. | Staged files that can no longer commit once their attempt is discarded |
| Paimon | Per-table snapshots; expiry can break a running query. | Keyed deltas; one compactor per shard |
| Omnigraph on Lance | Advances table heads before the root, so a crash needs an unsafe rollback. Cost grew with history. | The warning: nothing moves before the root. Tests that assert request counts. |
| Icechunk | Uncommitted files are protected by age alone. | Ordering cleanup with commits through the same swap |
| SlateDB | One writer and one key space. | Epoch fencing; its two cleanup races, as tests |
| turbopuffer, WarpStream | No cross-table snapshot. | Group commit through one broker; many partitions in one object |

**Decision.** Build a new format. The three properties that matter do not occur together anywhere:
conflicts finer than a table, a constant number of PUTs per commit, and cleanup that depends on no age.
Existing engines still read the data, through Parquet and an Iceberg REST export.

**The baseline.** Commit `9ecf2e1`, tagged `baseline`, is the first that did the whole job: the reference
load on separate machines, with every answer right. Later speed work is measured against it.
