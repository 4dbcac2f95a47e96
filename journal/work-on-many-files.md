# Work on a table of many files

## Problem

A table of 2 TB has about 50,000 files. Several operations took one round trip for each, with few in flight, or repeated their work for each version.

## Decision

- **Verification** keeps 512 small files in flight, in a sliding window. It reads a small import once, into memory.
- **A backup** asks the store to copy each object, 128 at a time, if the destination is on the same endpoints. Otherwise the node transfers it.
- **The orphan listing** halves a key range that has more than one page, up to 32 ranges.
- **Iceberg exports share manifests.** The entries are divided into runs of about 256, whose ends depend only on the ids of entries (`SharedChunks`). A later version exports only the runs that have changed.
  A manifest for each index leaf was the alternative, but leaves are small, and a split changes their neighbors. Cleanup deletes a run's objects once no retained version has all its entries.
- **An export references a file that lacks an added column,** except for PyIceberg, [which filters such a file wrongly](bugs/pyiceberg-matches-missing-column.md). Its copies are shared between versions.

## Measurements

Single runs with 50,000 tiny imported files, two nodes and the latencies of S3. The nodes and the store shared 3 busy cores, which limited all but the expiry.

| Operation | Before | After |
|---|--:|--:|
| `verify` | 213 s | 48 s |
| First backup, and the next | 558 and 6.7 s | 84 and 5.9 s |
| Expiry by TTL, without a change of its own | 13,800 of 100,000 files in 180 s | 25,000 files in 15 s |
| First Iceberg load | Over 120 s | Over 120 s; a second request took 70 s more |
| `count(*)` after a delete, on a cold node | 13 s | 13 s |
| Three Iceberg loads of 106 MB after `ADD COLUMN` | A copy each | Nothing written |

The first export rewrites every imported file. The `count(*)` reads the whole file index on a new JVM: at 20,000 files it took 4.6 s, and 0.15 s the next time.

## On all maintenance nodes

The node that takes the request lists the files, and sends batches of them as idempotent tasks (`FileTaskPool`, `ClusterTasks`). An Iceberg export sends its missing runs.
Other nodes report only which files succeeded. The leading node repeats the others, so every problem has one source, and a lost node costs only time.

**The client holds a verification's cursor.** A cursor in the store would need an owner, an expiry and cleanup. A backup needs none, because it skips the objects that its destination has.
After a resume, the counts cover only the remaining files.

A profile showed that most CPU time went to the SDK's request pipeline, which only the keys of imported files still used. They now take the direct path. An import of up to 128 KiB is fetched whole with its footer.
That first made an export read one file at a time: the read-ahead widened its window only after the load of a segment, and such a file has none.

Single runs with two nodes and the store on 3 busy cores. Two nodes on the same cores show the lower CPU time, but no gain from sharing.

| Operation | Files | Before: s; CPU s | After: s; CPU s |
|---|--:|--:|--:|
| `verify` | 20,000 | 38; 55 | 19; 20 |
| `verify` | 50,000 | 48, in the table above | 27; 27 |
| First backup | 20,000 | 71; 95 | 31; 43 |
| First Iceberg load | 20,000 | 85; 116 | 37; 53 |
| Cold `count(*)` after a delete | 20,000 | 41; 59 | 5.7; 8 |

The runs before had a profiler attached. The last row's runs took 21,486 and 263 GETs, which is unexplained, so it shows no gain of these changes.
`verify` and `backup create` each completed after their node was killed.

## Not done

- Nothing was measured on separate machines. The leading node still reads the whole file index.
- The first export rewrites every imported file, one run at a time on each node.
- The export of a run whose bounds have moved stays until one of its entries is gone.
