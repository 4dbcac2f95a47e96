# A lost write to a spill file gives a wrong answer

- Ids: N10
- Rank: 2
- Status: open
- Finder: an earlier developer (a model), who listed it as a known bug; an independent tester reproduced it
- Known issue: If a node's disk silently loses a write to a reused block of a DuckDB spill file, a statement that exceeds its memory can return or commit wrong rows.

## Symptom

With one reused slot of a spill file put back to its previous block, a grouping returned 3,990,522 groups instead of 3,991,640, without an error.

## Cause

As DuckDB's `temporary_file_manager.cpp` and `DecryptTemporaryBuffer` show, each slot holds its own nonce and tag, and DuckDB keeps neither in memory. It authenticates no position or block id, and has one key for the instance. So every block that the instance ever wrote authenticates in every slot.

## Fix

DuckDB must authenticate the block's id, or keep its tag in memory. The spill I/O is native code, so Lockstep would need its own build of DuckDB.

## Failed attempts

- Giving every block a new file, where a lost write would leave a short file: no setting does it. With `default_block_size` halved, blocks still went into shared slots.
- Checking the I/O in Java: the JDBC driver has no file system interface, and a named pipe, which protects DuckDB's Parquet output, cannot seek.
- DuckDB 2.0.1.0, the newest release: the test fails in the same way. Its C API can use a file system, but exports no function that registers one.
- Another setting: in DuckDB's source, only a buffer whose size differs from the block size gets its own file, and no setting stops the reuse of slots.

A new instance for each statement would not help, because a statement reuses its own slots. Running a spilling statement twice would refuse every one with a random value, a LIMIT without an order or a floating-point sum.
Turning spilling off was rejected without a trial: every sort, join or write above the memory limit would fail.

## Cost

None so far.

## Tests

`ProcessFailureTest.failsAStatementWhoseSpillFileHasAnOlderBlock` is expected to fail. It copies one slot over another, and the statement succeeds. `known_lost_spill_write_gives_wrong_answer.py` was not run again.
