# A lost write to a spill file gives a wrong answer

- Ids: N10
- Rank: 2
- Status: open
- Finder: an earlier developer (a model), who listed it as a known bug; an independent tester reproduced it
- Known issue: If a node's disk silently loses a write to a reused block of a DuckDB spill file, a statement that exceeds its memory can return or commit wrong rows.

## Symptom

With one reused slot of a spill file put back to its previous block, a grouping returned 3,990,522 groups instead of 3,991,640, without an error.

## Cause

Inferred from the file: each slot holds its own nonce and tag, and DuckDB keeps neither in memory. So every block that the process ever wrote authenticates in every slot.

## Fix

DuckDB must authenticate the block's id, or keep its tag in memory. The spill I/O is native code, so Lockstep would need its own build of DuckDB.

## Failed attempts

- Giving every block a new file, where a lost write would leave a short file: no setting does it. With `default_block_size` halved, blocks still went into shared slots.
- Checking the I/O in Java: the JDBC driver has no file system interface, and a named pipe, which protects DuckDB's Parquet output, cannot seek.

Turning spilling off was rejected without a trial: every sort, join or write above the memory limit would fail.

## Cost

None so far.

## Tests

`ProcessFailureTest.failsAStatementWhoseSpillFileHasAnOlderBlock` is expected to fail. It copies one slot over another, and the statement succeeds. `known_lost_spill_write_gives_wrong_answer.py` was not run again.
