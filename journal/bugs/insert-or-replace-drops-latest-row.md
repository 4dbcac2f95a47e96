# `INSERT OR REPLACE` dropped the newest row of a key

- Status: fixed
- Ids: derived-1
- Rank: 1
- Found by: an independent tester (a model), testing derived data

**Symptom.** One statement had rows of 10:00 and then 07:00 for a key of a `LATEST BY` table. The table kept 07:00, or an older stored row.

**Cause.** `InsertExecutor` had its own choice among a key's rows, which took the last one.

**Fix.** It shares `SqlText.renderWinningIndex` with the loader of large Parquet files.

**Test.** `WinningRowTest` sends every order and tie of three rows, with and without a stored row and `LATEST BY`, through ten write paths. The three SQL paths failed without the fix.

**Cost.** The deduplication also compares that column; not measured.

**Stored results.** `INSERT OR REPLACE` into a `LATEST BY` table kept a key's last row of the statement instead of its newest. Run such statements again; the newest rows then win.
