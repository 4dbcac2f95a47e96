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
A new tag of an old version, or another sequencer epoch, falls back to a walk of the whole ledger. The cost of this choice: a pack counts as live for the five minutes until its checkpoint,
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
checksums that the original had given for it, and racing consumers resumed with no gap or duplicate. Imported files are not in this test.

The run did not show that [pruning could delete the newest backup](bugs/prune-deletes-newest-backup.md), because a schedule always adds a later one.
