# Merging the filters of outcome runs

## Problem

Each new idempotency key was tested against one Bloom filter per 65,536 outcomes. After 25 hours at 3,000 commits/s there are
270 million keys in 4,120 filters. No benchmark runs that long, so none had shown it. The target was at most 1.2 times a new warehouse's CPU and GETs per commit.

## Options

Only the last was built; the figures of the others are calculated.

| Option | Filters per lookup | Bits per key | False positives | Verdict |
|---|--:|--:|--:|---|
| Rewrite each hour's runs as one, with one Bloom filter | 25, and up to 165 unmerged | 18 | 0.4% | Copies 13 GB a day through the sequencer's packs. It needs a job that survives failovers, and new run ids for the renewal of refusals. |
| Transpose 64 Bloom filters in memory, so that one word tests all | 65, and up to 63 | 24 | 4% | Fixes the CPU alone. One commit in 25 still waits for two GETs, which sets the p99. |
| The same, with larger filters | 65, and up to 63 | 29 | 0.4% | 930 MiB of heap |
| **Sorted hash prefixes, merged in memory** | 65, and up to 63 | 22.3 | 0.4% | Chosen |

A run's filter is now the first 36 bits of its key hashes, in Elias-Fano form. Unlike a Bloom filter, that can be enumerated. A merge of 64 runs appends six bits of run index
to each prefix, and moves six leading bits into the number of a partition, so the size stays the same. Only the filters are merged, and only in memory.
Stored runs, their ids, their expiry and the renewal of `key#N` refusals are unchanged. Bloom filters of earlier formats are read until they expire.
The encoding is our own, 120 lines, because it is a stored format.

## Measurements

`OutcomeCost 4120 merged`, in the commit module's tests: a sequencer and 64 writers of 22 tables each in one process, with an in-memory store, on three cores of a loaded machine.
The filters are complete; each run stores one block. The variants ran alternately. Each figure is the mean of a run's last three rounds of 8,000 operations.

| History | CPU per commit, µs | CPU per lookup, µs | GETs per lookup | Heap, MiB |
|---|---|---|---|--:|
| None | 1,429; 1,376; 1,296 | 14; 10; 12 | 0 | 0 |
| 4,120 Bloom filters | 2,193; 2,142; 2,114 | 1,039; 884; 857 | 0.06 | 774 to 798 |
| 4,120 prefix sets, not merged (one run) | 3,549 | 2,035 | 0.007 | 718 |
| The same, merged | 1,425; 1,494; 1,470 | 79; 68; 78 | 0.007 to 0.008 | 730 |

CPU per commit fell from 1.53–1.63 times a new warehouse's to 1.00–1.13. The worst single round was 1.47. The prefixes alone cut the GETs, and merging alone cuts the CPU.
A whole cluster makes about 0.21 GETs per commit, to which lookups now add 4%.

## Wrong guesses, and what remains

- An unmerged prefix set was expected to cost about as much as a Bloom filter. It costs twice that, probably because its cache misses depend on each other.
  A sequencer that starts without a standby's filters pays this until it has merged them, which takes 16 s of CPU. Merges therefore use up to four threads.
- The heap still grows with the keys, by 2.8 bytes each. Naming one of 4,120 runs with 0.4% false positives takes at least 20 bits, so less heap means more GETs.
- With runs of 24 outcomes, the simulation almost never merged. One of its nodes now seals every batch; a merge that drops the run index then fails 44 of 60 seeds.
