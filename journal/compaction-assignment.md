# Which node compacts a table

**Problem.** One node compacted a whole dataset, with half of its cores. A maintenance node spends about 0.1 ms on each small file or delete, so a dataset with
500 commits/s of 22 tables needs more than a small node has, however many others are idle.

| Option | Cost |
|---|---|
| Hash every table to a node | A round writes one pack and one commit per node, so a dataset of 33 tables would make up to 33 times as many. Each of those nodes must also receive the dataset's feed and pushed files, or it reads one pack per commit from the store |
| Let a compactor ask for help when its backlog grows | Help arrives after the backlog, with empty caches. Once it has helped, the signal is gone |
| **The coordinator publishes a count per dataset, from the entries that its sequencer admits** | One number in the view for each hot dataset, and no change for the others |

Only the last was built. A dataset gets one compactor for each quarter of a node that its entries take, up to eight, and keeps them while twice its load would need them.
Its tables are divided among them by rendezvous hashing. A node with no other duty now uses all its cores for minor rounds.

Every compactor of a dataset receives all of its commits, which is why there are at most eight. One table is never divided.

## Measurement

One dataset was offered 500 commits/s of three or four tables, with all processes on three saturated cores. It took 340 to 530 a second, so the target is **not shown**.
The backlog of its eight tables stayed below 3,200. Its 2,300 entries a second were just below the threshold, and one compactor removed them with under 0.4 cores.
At 100 commits/s of 39 tables, two nodes that advertised one core each divided the dataset, and removed 44,000 and 31,000 entries in 15 s with one GET between them.
