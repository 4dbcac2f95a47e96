# Repeated failovers on saturated cores delay commits beyond 30 s

- Ids: overload-5
- Rank: 1
- Status: open
- Finder: an independent tester (a model), testing overload; this is what remains after [the retry storm](bug-retry-storm.md) and [the slow restart](bug-slow-restart-throttles-commits.md)
- Known issue: If sequencers fail every half minute on nodes whose cores are saturated, commits with a numeric base can be refused or wait for more than 30 s, and for minutes if their base is minutes old; nothing is lost, but they resume only as the nodes catch up.

## Symptom

Three nodes, the store and the catalog shared four cores of a busy machine, which often could not hold 100 commits a second even before the
first fault. With three or four sequencer kills, 25 s apart, the slowest commit took 19, 29, 37, 43 and 45 s in five runs. With ten kills, and 100
writers that returned with a base of 2 minutes, it took 165 s; 35 s after the last kill, throughput was rising but the backlog had not cleared.
Either trigger alone is milder: the idle period without kills gave 5 s, and the first five kills, at half the rate, built no backlog.

Since the slow restart was fixed, three kills gave 16, 16, 27 and 65 s in four runs, with a heap of 1 GiB and a load average of 80 to 125 on 32 cores.
One run before that fix gave 24 s, but ended with all writes still refused. These runs are too few and too noisy to show a lower maximum.

## Cause

- Each kill also removes a compactor. At 100 commits a second, 20 s without compaction reach the limit of 2,048 files, and all writes get a prompt
  `OVERLOADED` until a cold node has caught up. The refusals' messages confirm this.
  A dead compactor keeps its datasets until its session expires after 10 s, and its substitute lists them within 5 s more. The restarted node takes them back at once,
  with a cold JVM and empty caches, however long the backlog is. In the run of 65 s, the substitute was the next node to be killed, and nothing was compacted for 60 s.
- A new sequencer has none of the history that old bases need, and the load that it starts dies with it. Meanwhile its backlog refuses other
  commits, whose bases age too. This is inferred from the refusals; no thread dump was taken in that run.

## Fix

Standbys would have to keep the write log, or packs would need a summary of their writes that is cheap to read. Compaction would have to move
to another node at once and stay there until the backlog is short, and the throttle refuse a write before it is staged.

## Failed attempts

Reading history by pack and waiting 10 s for it lowered the slowest commit after three kills from 47 and 87 s to the figures above, but not reliably below 30 s.

Ending the warm-up of restarted nodes, and reading the backlogs of tables concurrently, removed two causes. One of four runs still exceeds 30 s.

## Cost

Not measured.

## Tests

`OldBaseTest.commitsWithin30SecondsAlthoughEachSequencerStartsCold` is expected to fail. It shows the second cause.
