# A grouping of a newly imported file waited forever on idle cores

- Status: fixed
- Rank: 2
- Found by: an evaluation of the release 0.4.0 (a model)

**Symptom.** With a heap of 1 GiB and 32 cores, a grouping of 3.5 million imported rows in row groups of a million never answered. Five workers waited in
`SplitQueue.pollSegment`, and the statement's own thread in `abortWorkers`.

**Cause.** A finished load wakes one reader, which wakes the next when it returns. The workers' decoding buffers exceeded the statement's memory, so the statement aborted them
to run in DuckDB. The reader that the last load woke threw that failure instead of waking the next one.

**Fix.** A reader that throws in `pollSegment` wakes all others.

**Failed attempts.** None. The first guess, a leaked read-ahead reservation, did not survive the thread dump: no load was running.

**Test.** `ReaderFailureTest.wakesAllReadersAfterTheirStatementFails` failed without the fix.
