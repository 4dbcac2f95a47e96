# Sealing large commits in one step

## Problem

One table took 11 MB/s and fell behind at 23, with six of eight cores idle. A dataset had one minor round at a time, and a round merged at most 16 MiB of a table.
Its steps were serial: fetch, sort, encode, upload, commit. A major step then rewrote the same rows again, on a pool of one thread for eight cores.
So each byte was written three times.

## Options

| Option | Verdict |
|---|---|
| Several minor rounds of a dataset at once | Uses the cores, but still writes each row three times |
| Larger minor rounds | Seals in one step, but all other tables of the dataset wait for that merge |
| A queue of tasks in the catalog | Divides any work among nodes, at the price of durable state outside `Head`, and of leases |
| Each node seals the files whose id hashes to it | No coordination, but with N nodes every file covers N times the time, and N times as many files wait |
| Boundaries chosen by each file's hash | Stable under removals, but the sizes of outputs are geometric |
| **Runs, filled from the oldest file, and assigned by the hash of their first entry** | Built |

Only the last was built. The unmerged files of an unkeyed table are cut into runs of 32 MiB. Removing a whole run moves no other boundary, so nodes with different versions agree on the runs.
A disagreement, such as after a minor merge of an aged run, costs a refused commit and nothing else. The table's compactor takes over another node's run after 10 s, but only when none of its own is waiting, so an overload creates no work.

An incomplete run is left alone by other plans if its files average 256 KiB, which bounds it at 128 files: the count at which a minor round was already urgent.
That ends when the table has paused for 10 s, when its first file reaches the maximum age of a pack, or at 256 pending deletes.

Seal steps and major steps each have a pool of half of the cores, or all on a node without another duty. A step that waits for the store frees its core.

Two more causes of waste were removed:

- A planner could hold a version from just before another step's commit, and rewrite its inputs again. Replaced inputs now stay claimed for 10 s.
- Unsealed inputs with their own objects were read through the disk cache. They are now fetched at once, into memory, as packed ones were.

Keyed tables are unchanged: concurrent merges into one level would overlap.
