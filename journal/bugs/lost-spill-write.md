# A lost write to a spill file gives a wrong answer

- Ids: N10
- Rank: 2
- Status: fixed
- Finder: an earlier developer (a model), who listed it as a known bug; an independent tester reproduced it

## Symptom

With one reused slot of a spill file put back to its previous block, a grouping returned 3,990,522 groups instead of 3,991,640, without an error.

## Cause

As DuckDB's `temporary_file_manager.cpp` and `DecryptTemporaryBuffer` show, each slot holds its own nonce and tag, and DuckDB keeps neither in memory. It authenticates no position or block id, and has one key for the instance. So every block that the instance ever wrote authenticates in every slot.

## Fix

`SpillTags` keeps the nonce and tag of each slot in memory, and gives DuckDB those instead of the stored ones. Only the block that was last written to a slot then authenticates, and any other fails its statement with a retryable error.

DuckDB has no interface for this. It transfers those 32 bytes in a `pwrite` or `pread` of their own, so `ImportTable` replaces the two entries in the import table of DuckDB's library with Java functions.
That happens once, at the start of the child process, and changes no other library. A DuckDB release that imports other functions fails that start, and one that stores its tags differently fails the test.

## Failed attempts

- Giving every block a new file, where a lost write would leave a short file: no setting does it. With `default_block_size` halved, blocks still went into shared slots.
- Checking the I/O in Java: the JDBC driver has no file system interface, and a named pipe, which protects DuckDB's Parquet output, cannot seek.
- DuckDB 2.0.1.0, the newest release: the test fails in the same way. Its C API can use a file system, but exports no function that registers one.
- Another setting: in DuckDB's source, only a buffer whose size differs from the block size gets its own file, and no setting stops the reuse of slots.

A new instance for each statement would not help, because a statement reuses its own slots. Running a spilling statement twice would refuse every one with a random value, a LIMIT without an order or a floating-point sum.
Turning spilling off was rejected without a trial: every sort, join or write above the memory limit would fail.

## Cost

About 100 bytes of the child's heap for each spilled block of 32 to 256 KiB, and a call into Java for each `pread` and `pwrite` of DuckDB. That call can overwrite `errno`, so the logged reason for a disk error may be wrong.
A large grouping with `query-memory=512MiB` took 21.8, 11.4 and 10.2 s, and 21.4, 10.1 and 8.3 s with `989b95bc`, on an overloaded machine.
It was run only on x86-64. The library for AArch64 imports the same two functions.
On other systems than Linux, which are not tested, the tags stay in the files: the replacement would fail the start of the child, and with it every statement.

## Tests

`ProcessFailureTest.failsAStatementWhoseSpillFileHasAnOlderBlock` failed without the fix, and `readsBlocksFromReusedSpillSlots` is its control. `known_lost_spill_write_gives_wrong_answer.py` holds.
