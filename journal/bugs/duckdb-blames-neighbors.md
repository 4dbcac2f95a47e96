# One client's DuckDB statements failed or starved those of others

- Ids: overload-3, overload-4, overload-6, chaos-1
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing overload

## Symptom

A statement that fits alone got a final `LIMIT_EXCEEDED` beside others, or after someone killed its process. One client's repeated timeouts
kept a report from ever finishing. The retry of an interrupted stream blocked its shape for all clients.

## Cause

DuckDB's memory error was blamed on whichever statement got it, and each SIGKILL counted as a lack of memory. A process that exited to stop
a statement isolated neither that statement nor its victims. A suspected shape was cleared only after its last row.

## Fix

A memory or spill error is final only if the statement had the process to itself (`UsageCounter`). Otherwise the statement is repeated
alone, or gets `UNAVAILABLE` if it has returned rows, and its retry runs alone.

An isolated statement is blamed for a SIGKILL from outside the node only at the second one.

The process names the connection that it cannot stop, and the node quarantines its shape. A statement that is stopped twice moves to the
isolated process.

The first rows in isolation clear a suspected shape.

## Failed attempts

None.

## Cost

A statement that is too large runs twice before its refusal if others ran beside it. Statements that do not fit together run one at a time,
and get `OVERLOADED` after waiting 30 s.

## Tests

Five tests of `NeighborIsolationTest` failed without the fixes: `repeatsAloneAStatementThatLacksTheMemoryOfOthers`,
`isolatesAShapeWhoseCancellationEndedTheProcess`, `finishesAStatementWhileTheSharedProcessKeepsStopping`,
`repeatsAnIsolatedStatementAfterOneSigkill` and `runsAShapeWhileItsInterruptedReaderStreamsAgain`. The three reproductions hold. Of 24
concurrent medians on a busy machine, 21 were answered and 3 got `OVERLOADED`.
