# When to seal a batch

## Problem

At the reference load a commit cost 3.04 PUTs, at 59 / 137 ms. A batch was sealed every 10 ms, and costs four PUTs: two copies each of its pack and its
[version marker](bugs/restore-misses-lost-newest-packs.md). The targets were 2 PUTs and 65 / 125 ms. Longer batches alone raise the p99, which belongs to the 3.8% of commits that
conflict: they wait for the batch of their refusal, and then for that of their rerun.

## Options

The figures are from a throwaway event model: Poisson arrivals at the reference rates, the `s3` profile's latencies with a hedge, a constant 16 ms for everything else, and 150,000 commits.
It understated the old p99 by 13 ms.

| Interval, ms | Other changes | p50 / p99, ms | PUTs per commit |
|--:|---|--:|--:|
| 10 | None | 55 / 124 | 3.27 |
| 10 | No second copies; a later marker counts | 68 / 158 | 1.85 |
| 16 | One copy of the marker; a later marker counts | 60 / 131 | 1.91 |
| 22 | None | 59 / 132 | 1.93 |
| 22 | A later marker counts | 58 / 128 | 1.93 |
| 24 | Refusals are sealed at once | 60 / 124 | 1.89 |
| 25 | Reruns too | 60 / 118 | 1.91 |
| **25** | **Both, and a later marker counts** | **59 / 111** | **1.92** |
| 28 | Also a third copy of urgent packs | 60 / 110 | 1.95 |

The code used 27 ms, for a margin, and 10 ms for a batch of eight commits. [It now uses 20 ms for both](byte-manifests.md). An idle sequencer seals at once.

**A later marker counts.** A restore reads only the newest marker, and that of a later pack of the same epoch names a higher version. So it protects every earlier pack exactly as
the pack's own marker would, and serves as a free hedge. Each pack still writes its own.

**A rerun has a new key,** so the sequencer recognizes it by its list of tables. A wrong guess costs one early seal.

Reserving versions in advance would need no marker for most packs, but the loss of the last second's packs would be undetectable again.
