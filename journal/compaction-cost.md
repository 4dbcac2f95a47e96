# The CPU time of compaction

**Problem.** Maintenance was the largest cost of a commit. **Its cost at the reference load was not measurably reduced**; that of long backlogs was.

## Profile and roofline

A node with only the maintenance duty, at `25f2c992`, under `lockstep bench --scale 0.5 --query-rate 40 --history-rows 200000 --preload-window 0s`, after 70 s.
All processes shared three cores. Per writer commit it took 7.5 ms with the profiler, allocated 3.0 MB, and wrote 65 KB with 0.07 PUTs and 0.056 commits.

| Work | CPU, % | Allocation, % |
|---|--:|--:|
| JIT; collector and heap prefaulting | 19; 20 | |
| Opening and decoding inputs | 11 | 34 |
| Deletion vectors | 4.5 | 8 |
| Sorting and encoding | 12 | 27 |
| Hashing and sending PUTs | 5 | 2 |
| Planning and checking backlogs | 5 | 12 |
| The feed and RPC | 8 | 8 |

An estimated roofline is 0.9 ms: 22 files at 10 µs, 8,000 values in three passes at 15 ns, 65 KB through two hashes, and the feed. No method has more than 3% of the profile.

## Changes

A temporary loop compacted eight tables of the reference shapes in one process. Figures are per commit, for the rewrite threads and major steps, from two phases of one run each.

| Build, cumulative | 16 commits per round: µs; KB | 500 small commits per round: µs; KB |
|---|--:|--:|
| Before | 1,790-2,190; 1,340-1,610 | 1,070-1,090; 560-590 |
| Overlapping changes selected once; one listing for all deletes | 2,030-2,350; 1,320-1,590 | 730; 450-480 |
| Buffers allocated once, or only when used | 2,220-2,550; 1,240-1,500 | 660-880; 450-470 |

The later rows ran with a profiler or beside a build, so their CPU times at 16 commits say nothing. Testing bounds is still quadratic in a round's entries, at 23% of that loop's profile.

Two clusters at scale 0.25 then ran at once on the three cores, twice. Without the JIT, `25f2c992` took 6.8 and 7.9 ms per commit, and `62e40ecc` 8.1 and 6.6 ms; they allocated 2.4 and 3.5 MB, and 3.2 MB.
The old build had one rewrite thread and fell behind, with 14.4 and 6.6 files per query against 4.0 and 3.8. The cores were saturated, so the pairs are not comparable.

## Not tried

- Fewer rounds. They would save bytes and PUTs in proportion, but add files to every query.
- Reading small files straight into the output's vectors, without footers as Thrift objects or packed columns. It is a second reader, for at most 11%.
