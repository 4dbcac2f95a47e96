# Nested columns

## Problem

Telemetry is nested: a GPS struct, a list of fault codes, a map of sensor values. Tables could hold it only as JSON, and one filtered average
over 4 million rows took ten times the CPU time of flat columns or more. An estimate for nested types was 15,000 to 20,000 lines, because about 80 files
test a column's kind, a vector has only flat layouts, and five decoders take definition level 0 for NULL.

## Options

| Option | For | Against |
|---|---|---|
| Child vectors in every layer, as in Arrow | The usual design | Compaction, resident tables, deletes, page indexes and each operator would need cases for three more shapes. |
| One encoded value for each column, and virtual columns for the fields of structs | Statements and loads need no change. | Resident tables would hold a struct twice. A table without a key deletes by value, and after `DROP gps.lon` an old value would differ from the same row in a new delete. |
| Structs as leaves, but each outermost list as one encoded value | Fewer columns | The same trouble with a field dropped below a list, and a scan reads all of its fields. |
| Leaves in flat Parquet columns | No levels at all | Each Iceberg export would rewrite the table, and imports would need a reader of levels anyway. |
| **Leaves everywhere, with standard groups in files** | Storage sees scalars and one new kind, which it treats as a BLOB. Evolution, pruning and erasure are those of columns. | Whatever users see must ask for the declared columns: about 30 places. |

Only the last was built. The others lost on reading the code, not on measurements.

## Design

`TableSchema.columns()` stays the stored columns, so no storage code changed its meaning, and a place that was missed shows leaves instead of losing data.
Each id is one leaf column (`LeafColumns`): a scalar, a struct's presence or a map's keys, inside a list for each list or map around it. Lists need no id,
since each leaf carries its own. The presence of a struct can never be dropped, so it keeps the shape of a list of structs whatever happens to their fields.

- **One encoding for a value.** A field added below a list is NULL in old files, and would read back as `[NULL, NULL]` after a rewrite. A delete by value from before the rewrite
  would then miss the row. So a leaf that has only NULLs in its parent's lists is always NULL. The load, the Parquet reader and the SQL of statements each apply that rule.
  Numbers in lists have 8 bytes, so widening changes no byte.
- **Parquet.** `ShreddedColumn` derives a leaf's levels from its parent's. `PageReader` turns nested pages into flat ones, so all five decoders, and imports in place, work unchanged.
  Small packed files skip both steps and store the encoded lists.
- **DuckDB.** Its driver cannot write list vectors, so lists travel as JSON, and `NestedSql` builds and splits structs and maps. Plans are made on stubs with the real nested types.
- **The executor.** `NestedCalls` rewrites each function as one of leaves, and `LeafExpansion` replaces each nested column of each node with its leaves.
  After that, `gps.lat` is a column, and pruning, materialized views and fragments need no case for it. Comparisons, keys and sorts of whole values go to DuckDB, because the encoding has another order.
- **`FROM t, unnest(list)`.** DuckDB plans it, and `x = ANY (list)`, as a join of `t` with its own distinct lists. `LateralUnnest` recognizes that shape, and unnests the rows directly.

DuckDB's cast between structs drops unknown fields, and rounds elements. `NestedCasts` therefore casts an assigned value to the same shape with text leaves and back, and refuses a difference.

## Measurements

To follow.

## Checks

- The differential test draws nested types, values, changes of fields and queries.
- Of the 15 nested files of `apache/parquet-testing`'s `data`, 12 load with the values that pyarrow reads. One has a page above 128 MiB, and one a wrong row count; both are refused by name. pyarrow refuses the last.
- PyIceberg 0.11 reads the exports, except that it turns a NULL list of structs into an empty one: it rebuilds such a list from its offsets alone. pyarrow reads the NULL from the same file.

## Not done

- A fallback to DuckDB gets a nested column through the node, on one thread, and with all of its leaves.
- `cardinality` of a map, `@>`, `LEFT JOIN unnest` and all constructors of nested values run in DuckDB.
- A subscript with a constant key could be cached as a scalar column. That would give a scan of all rows of a map the speed of a flat column too.
