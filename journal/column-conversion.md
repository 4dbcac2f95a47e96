# Integers that become `DOUBLE` or `DECIMAL`

**Problem.** A device starts to send fractions, and its integer column cannot follow. Widening changed only the schema, which works while bounds, key hashes and stored predicates
keep their bytes. An integer and its double, or decimals of two scales, have different ones.

| Option | Verdict |
|---|---|
| Keep the column's id, and convert while decoding | The summary of a subtree unites the bounds of old and new files, which have no type. Pruning would be wrong. |
| A new id, whose old files supply the former id | Needs no rewrite, and old files simply have no bounds for it. But a missing column means NULL in `Segment`, in the copies for DuckDB, in `RewriteInputs` and in Iceberg exports, and views, policies and diffs identify a column by its id. One omission would make compaction write NULLs. |
| **Write the rows again, in the `ALTER TABLE`'s commit** | Chosen. It is `CREATE OR REPLACE TABLE AS` with the whole definition kept, so no reader changes. |

Only the last was built. Its cost grows with the table, and it conflicts with every concurrent write, so it does not suit terabytes under ingest. Those need the second option, which belongs
with field ids for nested types, once the scan and compaction find a file's columns in one place.

The first version copied the rows with `SELECT *`, which dropped the hidden import ids, so an imported file could be imported a second time. A tester (a model) found that before any release.
The copy now reads the stored rows as compaction does (`ForeignFilesTest.refusesToImportAFileAgainAfterAConversionOfItsColumn`).

Losslessness is checked by value, not by type: `BIGINT` to `DOUBLE` is what users need, and nearly all such columns fit.
