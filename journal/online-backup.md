# Online backups from the object ledger

## Problem

A consistent copy needed every node stopped, because cleanup deletes objects during a sync. It lacked imported files, and opening it reused the version numbers of lost commits.

## What to copy

These options were reasoned about; only the chosen ones were built.

| Option | Why not |
|---|---|
| List and sync the prefix under a pin | Copies the whole retained history and all orphans, and lists every object each time. |
| Walk the metadata graph, skipping copied subtrees | Must know every kind of node, and still misses objects that the ledger expects. |
| Rewrite the version as a compact, self-contained snapshot | Smallest, but copies all live metadata each time, and is a second writer of the format. |
| **Copy what the version's own ledger lists** | Chosen. It is the rule that cleanup already trusts, and new kinds of nodes need no backup code. |

The ledger is copy-on-write, so the leaves written since the previous backup's pack hold every record that can have changed. A backup therefore stores no list of objects.
Pruning and verification read only those leaves, unless a tag of an old version or another sequencer epoch is new. A backup walks the whole ledger, [because the location can lose copies](bugs/backup-trusts-lost-copies.md). The cost of this choice: a pack counts as live for the five minutes until its checkpoint,
so frequent backups copy every metadata pack.

Imported files are in no ledger. A bit in the file index's summary leads to them. Each backup's manifest repeats their list and the tokens, which is wasteful beyond about 100,000 of them.

## Pruning beside backups

A paused pruner must not delete what a later backup needs, and a paused backup must not finish without its objects. A lock would need a clock.
Instead both swap one index, a register of numbered objects. The pruner deletes only objects that have left the source's ledger, whose names never return.
A backup checks that its versions are still retained after it has read the index, so either that check or its swap fails.
The first idea kept every numbered object, like the access log. At one backup per five minutes for a week, that adds 46 MB a day; listing after the PUT detects a reused number, so old ones can go.

## Restore

| Question | Choice | Rejected |
|---|---|---|
| Version numbers | Skip 2^32, and 10 per millisecond since the newest backup | A fixed gap gives two restores of one backup the same numbers. |
| Imported files | Redirect reads of their URIs to copies | Writing them back needs the foreign bucket. Rewriting entries cannot change tagged versions. |
| The ledger's and the version index's records of history that was not copied | Left to ordinary cleanup, since the retained set excludes them | Rebuilding both takes time that grows with the history. |

## Test under faults

One run of `bin/test-backup --scale 0.05 --duration-s 100 --keep-s 100` against `0c8745ea`, on eight saturated cores; the reference load was not run.
The node that had made the previous backup was killed twice and frozen once for 70 s, each time while the next backup was writing. Of 23 backups, 13 remained.
Three were restored without the original disks. The five stream tables equalled the model of 3,195 commits at each version, the benchmark's 100 tables equalled
checksums that the original had given for it, and racing consumers resumed with no gap or duplicate. Imported files were not yet in this test.

The run did not show that [pruning could delete the newest backup](bugs/prune-deletes-newest-backup.md), because a schedule always adds a later one.

At `ff26a764`, one run with `--scale 0.25` passed after three kills and freezes of 70 and 15 s. Of 24 backups, 16 remained and passed `backup verify`. Three were restored, and their 505 tables were right.
With `--scale 1` those shared cores were overloaded: no answer was wrong, but the checksum query was refused for 120 s, so nothing was restored.
In that run a slow backup completed after a later version's. The list is in order of completion, so a backup's time can be minutes after its version's.

## Cost under the reference load

Two runs of `bin/measure-backup --warm-up-s 35 --duration-s 100` at `94ea0760`, on 32 otherwise idle cores. Each sample is the query p99 of one second, in ms.

| Samples | Median | Mean | Maximum | Objects copied | Duration |
|---|---|---|---|---|---|
| Between backups | 4.13, 4.03 | 4.92, 4.46 | 22.0, 9.3 | | |
| First backup | 4.38, 4.08 | 6.48, 4.98 | 26.5, 12.8 | 2,444, 2,424 | 27, 26 s |
| Later backups | 4.06, 4.19 | 4.78, 4.26 | 15.0, 7.9 | 1,515 to 1,667, all new | 22 to 25 s |

A backup copied about 68 objects a second, and the load added about 47. So that load gets no backup every 10 s, and at about 1.5 times as many objects each backup would take longer than the last.

`Gatherers.mapConcurrent` completes in order, so one large object left the other 15 slots idle. A semaphore now bounds the copies, within a window of 1,024.
On shared cores, two full backups of an idle warehouse with about 1,460 objects took 19.2 and 15.3 s, against 24.6 and 19.0 s before; the runs did not alternate.
The table was not measured again. More than 16 concurrent copies, and omitting the HEAD before each, are untried.
