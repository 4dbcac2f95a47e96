# Reading the changes between two versions

## Problem

A diff sent DuckDB every row of both versions within the union of the changes' bounds. Two updates at the ends of the key range compared the whole table, and the result was held in memory, up to 100,000 rows.

## Decision

`ChangeScan` subtracts deletion vectors for a file that both versions have, and skips it if no other entry overlaps it. With two updates and one delete in 9,993 rows, it yields 3 and 2 rows (`HistoryTest`). Time was not measured.

`EXCEPT ALL` stays above it. Compaction moves unchanged rows to new files, and an upsert can repeat equal values, so the two directions must still cancel. DuckDB spills that to disk, which a Java operator would have had to learn.
A diff across a compaction therefore still compares the rewritten files.

The stream has its own endpoint, because the JSON response starts with counts, which take a pass of their own.
