# Commits before cache misses

## Problem

On 300 query nodes at 36,000 rows per commit, the replicas of one dataset kept the bundled store 77% busy, and the commits of every dataset fell behind.
The store served all requests alike, on any number of threads. It also sent 2.8 GB/s to serve 0.6 of reads. On a node, all requests shared one budget of retries,
so refused reads made a commit's retry wait for 2 s.

## Options

| Option | Verdict |
|---|---|
| Tell misses by the key | Compaction reads the same objects as queries do |
| Shed reads when writes become slow | A slow disk would then stop reads that are served from memory |
| Shed reads by the length of the run queue | Misses a saturated network |
| A second client for the scan | The same isolation on the node, but it would repeat the checks of the store's identity |
| **A header on misses, and a fixed number of them at a time** | Built. Any other request then competes with at most four misses per core, for whichever resource is scarce |

A permit ends after 100 ms, or a few frozen clients would hold them all. Amazon S3 ignores the header, but misses have their own budgets of retries and hedges there too.
Rounds and seal steps fetch their inputs themselves, unmarked. The reads of sealed files by major steps count as misses.

Each GET also read its range twice, once to find damage before the status is sent. A member that is no replica fetched both copies from a peer.
A response of up to 4 MiB is now kept from that check.

**Not measured:** the latency of writes under a flood of misses. On one machine the store was never the scarce resource, so the gain rests on reasoning and on tests of the limiter.
