# Wide rows late in a streamed result stopped the node

- Ids: none
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), reading the code of [streamed results](../streamed-results.md) before their release

## Symptom

A node with a 1 GiB heap exited with `OutOfMemoryError` on one `SELECT`. Its first 16 MiB of rows were narrow. After those, a join repeated a 400 KB string in 5,000 rows (Arrow),
or one row had a 9.6 MB string in 100 columns (PostgreSQL). With the wide rows first, the statement went to DuckDB and got `LIMIT_EXCEEDED`.
About nine stalled PostgreSQL readers of 38 MB rows also stopped the node; ten such readers of DuckDB's rows did not.
With `CASE` around the repeated string, the stream ended with `OVERLOADED` on an idle node instead, and so did every retry.

## Cause

Rows of the Java executor share their strings, so a batch that is small in memory can be gigabytes when encoded. Only the buffer of the first 16 MiB measured batches. The Arrow writer
copied a whole batch twice, and nothing applied the row limit or the reservation that DuckDB's rows have. The PostgreSQL port also held nine encoded batches, whatever the size of their rows.

## Fix

`BatchSplitter` halves a batch down to 1 MiB or one row. A larger row gets the row limit and a reservation when it is read as a row. Arrow has no row limit, so it encodes long values
while it writes them. `RowPipeline` sends a large row before it reads the next.
`CASE`, `coalesce` and casts between texts create no strings, so they no longer reserve memory for them.

## Test

`JavaStreamTest`: the tests of late rows. `RowPipelineTest`.
