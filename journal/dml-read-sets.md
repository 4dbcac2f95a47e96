# What DML reads, and conflicts with

## Problem

`UPDATE ... FROM`, `DELETE ... USING` and `INSERT ... WHERE NOT EXISTS` with a batch of five minutes read a whole table of 214 MB, where a query with that join read 1.4 MB.
They also counted all of it as read, so each commit of an ingest job conflicted with them. And two `ON CONFLICT` statements with 300 interleaved keys each conflicted, because above 256 keys their range counted as read.

## Pruning

A query that DuckDB runs gets its scan filters from `FilterDeriver`, which runs the Java plan until it would read its largest table. DML now uses the same, through `InternalSession.bindPrunedSelect`.

| Option | Decision |
|---|---|
| Extend the token analysis of `MERGE` to the other statements | Not built: it misses subqueries and views, and would be a second implementation |
| Enable DuckDB's `join_filter_pushdown` | No: it [changes results](bugs/duckdb-optimizer.md), and files are fetched before DuckDB runs |
| **Derive the filters from the Java plan** | Chosen |

A Java plan needs every function of its statement, and the casts of assigned values use some that Java lacks. So `UPDATE` derives from `SELECT 1` with the same tables and condition.
It must not if a value has a subquery: that could read a CTE which the condition has narrowed. A condition that Java cannot plan prunes by its constants only, as before.

The derived filters are also the read set. Each comes from rows that were read under an earlier one, so if no row within them has changed, a new run derives the same filters and result.
An empty filter is the exception: the scan that it would stand for has not started, and its filter of constants counts.

A lone table is planned only from 100,000 rows, to spare small statements the planning.

## Keys

| Option | Decision |
|---|---|
| List more keys in the filter | No: the sequencer evaluates it in its serial section |
| Count the written keys as read, which the commit already does for its uniqueness | Exact at any size, and screened by key hashes. It misses the keys that a statement skips. |
| Hand the exact check a list of 64-bit hashes, beside the range | Covers skipped keys and tables without a key, for 22 bytes each |

`ValueLookup` combines the last two: after staging, it removes the written keys from those looked up, and lists or hashes the rest. A commit keeps at most 100,000 hashes, and ranges beyond that.
Statements with up to 256 keys run no additional query. A statement that fails records its range, since its error can reveal a row.

## Results

Bytes read from the store on cold caches, for a table of 214 MB in six daily files that are clustered by tenant and time (one node, one run each):

| Statement | Before, MB | After, MB |
|---|--:|--:|
| `UPDATE ... FROM` | 214 | 36 |
| `DELETE ... USING` | 214 | 36 |
| `INSERT ... WHERE NOT EXISTS` | not measured alone | 2 |
| `MERGE` | 36 | 36 |

The 36 MB are all columns of the last day. A table without a key deletes by value, and every row group of that file has some of the last five minutes. Page indexes would narrow that.
Run straight after the `MERGE`, the `UPDATE` seemed to read 143 MB. 107 of them were maintenance, which turned the `MERGE`'s delete into one deletion vector; waiting for it between the statements separated the two.
That is three times the affected file, and its cause was not traced.

`DisjointKeysTest` commits 1,000 interleaved keys in six kinds of statement, and checks that a change of a written, a skipped or an absent key still conflicts.
