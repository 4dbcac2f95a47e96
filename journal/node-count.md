# Work that grows with the node count

## Problem

The sequencer collapsed on 903 machines, and no smaller run could separate the node count from the load. `lockstep bench commits --members` now adds query nodes that run the real code for
membership, the feed, clocks, retention and version checks, but no SQL. The members of one process share their connections to other nodes for load reports and links, since a full mesh needs a million sockets.

## What grew

The rates are calculated from the code, for 1,000 nodes. No usable run precedes the changes, so their gains are not measured.

| Source | Requests/s | Change |
|---|--:|---|
| Clock reports, of which the sequencer counts eight | 200 | A node that is not counted reports every 2 minutes: 18 |
| Load reports | Up to 500 | Lightly loaded nodes together send 100. Busy or refusing ones report as before. |
| Polls of the retention period in the catalog | 333 | None. A watch is only a hint, and a shorter period is safe only if every node notices it. |
| Reads of a changed view, 14 KB each | Up to 500 | None |
| Pings of catalog sessions and idle witness connections | Up to 1,800 | None |

Planning 600 routes on 1,000 nodes takes 4 ms, and about 200 ms once after a tenth of them have left. That was left alone.

## Measurements

One run each at `0cb35ae1`, side by side on 20 cores, with 100 commits/s to 3,000 tables and 667 version checks a second. The JVMs were cold. I/O counts the reads and writes of sockets and files.

| Members | Sequencer: cores | I/O calls/s | MB/s | Catalog and witnesses: cores | I/O calls/s | MB/s |
|--:|--:|--:|--:|--:|--:|--:|
| 10 | 0.65 | 4,970 | 5.2 | 0.61 | 8,450 | 1.2 |
| 100 | 0.56 | 5,010 | 4.7 | 0.53 | 8,270 | 0.9 |
| 1,000 | 0.58 | 5,260 | 4.7 | 0.92 | 16,500 | 5.1 |

The sequencer's work is level, and the catalog's is not. With 10 and 100 members, a tenth were killed and returned, and commits kept their rate. The run with 100 had an unexplained commit p99 of 12 s in its warm-up.
A time limit ended all three before their audits, and the largest before its kill.
