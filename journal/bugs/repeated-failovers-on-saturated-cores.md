# Repeated failovers on saturated cores delay commits beyond 30 s

- Ids: overload-5
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing overload; this is what remained after [the retry storm](retry-storm.md) and [the slow restart](slow-restart-throttles-commits.md)

## Symptom

Three nodes with a heap of 1 GiB, the store and the catalog shared four cores that nothing else used. 200 writers each upserted one key into ten
tables every 2 s, and the sequencer was killed ten times, 25 s apart. If half of the writers returned with a base of 20 s, the slowest
commit took 37 s. With a base of 2 minutes it took 165 s, and those writers had not recovered at the end. JIT compilers took about half of the cores.

## Cause

- Each kill can remove a compactor. It kept its datasets until its session expired after 10 s, and its substitute listed them within 5 s more.
  The restarted node took them back at once, with a cold JVM. At 100 commits a second, 20 s without compaction reach the limit of 2,048 files.
- A new sequencer had none of the history that old bases need: 60,000 changes in thousands of packs. It fetched each pack many times, because
  only four tables loaded at once, and entries were read long after their manifests. After 10 s all nodes repeated the load, and each kill restarted it.

## Fix

- Each pack holds a write summary: hashes of the keys and values written since the last full summary, with
  links to earlier ones. The screen loads changes only up to the newest summary that may conflict, which is usually none.
  A summary never proves a conflict, and a missing one only costs the old load.
- That load splits all tables at the same versions, reads a pack at its first miss, and is limited by its span instead of by four tables.
- A node takes a dataset as soon as the compactors before it are unreachable, and checks that twice a second. For 30 s after it has lost a
  dataset, it still compacts it while a table has 512 entries.

[The conflict index](../conflict-index.md) has since replaced the summaries, and `ConflictIndexTest` their test.

## Failed attempts

Reading history by pack and waiting 10 s for it lowered the slowest commit after three kills from 47 and 87 s, but not reliably below 30 s.

Ending the warm-up of restarted nodes, and reading the backlogs of tables concurrently, removed two causes. One of four runs still exceeded 30 s.

The cheaper load alone, without summaries, still left writers with a base of 2 minutes waiting for more than 30 s.

Handing the write log to the standbys was not tried: at 1 GiB it holds a minute, and in this scenario every node restarts within about 75 s.

## Cost

A head has one more child, which earlier releases ignore. A pack grows by up to 8 KiB and its own hashes, on average by half of that.
Two nodes can compact one dataset for a while, and one of them then wastes its work. The peak commit rate was not measured.

## Tests

`OldBaseTest.commitsWithin30SecondsAlthoughEachSequencerStartsCold` failed without the fix. `WriteSummaryTest` counts requests, and compares
2,000 random commits across terms with a model. `ClusterDutiesTest` and the two handover tests of `CompactionSchedulerTest` cover compaction. All but the model test failed without the fix.

In the scenario above, in one run each, the slowest of 25,125 commits took 9.7 s with a base of 20 s, and the slowest of 21,015 took 10.8 s with one of
2 minutes. No write had a conflict. Only the first run had refusals for a table's backlog, in one interval of 5 s.
The reproduction of overload-5 holds with 9.4 s.

A sequencer on one core made 131 commits a second to 20 tables. At twice that rate for 40 s, it refused 6,573 commits after a median of 0.5 s and at most
4.8 s, and the slowest commit took 10.7 s. The last refused commit was sent 0.1 s after the load had dropped.
