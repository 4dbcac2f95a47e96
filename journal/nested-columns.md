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

CPU time in milliseconds of `avg(distance_m) WHERE lat BETWEEN 50.5 AND 50.6` over 4 million rows, of which 5% match. One warm node with a heap of 5 GB ran on three cores
of a machine with a load of 30 to 60. Its figures are three alternated rounds; DuckDB 1.5.1's are the mean of three runs on the same cores.

| Storage | Lockstep | DuckDB, table in memory | DuckDB, Parquet |
|---|---|--:|--:|
| Flat columns | 41, 31, 36 | 56 | 37 |
| Two structs | 42, 31, 37 | 55 | 91 |
| A struct and a map | 55, 51, 65 | 156 | 285 |
| JSON | 930, 1,050, 1,275 | 818 | 1,387 |
| Flat, without the filter | 7, 8, 8 | 12 | 20 |
| Map, without the filter | 145, 152, 152 | 183 | 254 |

Structs cost what flat columns do. A map takes 1.3 to 1.8 times as much, against an aim of 1.5, and 19 times as much if every row is read. JSON misses DuckDB's table in memory by 14 to 56%.

These steps led there. The load of the machine varied between 40 and 160, so only the ratios to flat columns of the same run mean much.

| Step | Map / flat | Remark |
|---|--:|---|
| An object for each row's list | 5.5 | A heap of 2 GB. Each list of 18 bytes was accounted as 74. |
| The lists of a row group in one array (`PackedLists`) | 1.5 to 2.3 | The keys of all maps became one dictionary entry. |
| `ListReader` on the array instead of `ByteString.byteAt` | 1.9 | No gain that stood out of the noise. I had expected the kernel to dominate. |
| A pass that touches the selected lists first | 1.3 to 1.8 | The profile had a third of the time in the copy: one cache miss a row, which the allocation kept from overlapping. |

`BETWEEN` extracted its operand twice, and so parsed most JSON documents twice. With `SharedOperands` and the same prefetch, JSON went from 1,450 to 2,600 ms to 930 to 1,320. The two were not timed apart.

Loading 300,000 rows took, in CPU seconds of warm runs: 0.3 for an imported Parquet file (flat: 0.2 to 0.4), 2.7 to 3.9 as JSON (1.1 to 2.0), and 2.1 to 4.6 as Arrow (0.7 to 1.0), which goes row by row.
`CREATE TABLE AS` of the 4 million maps takes 17 to 22 s, and of the structs 4 to 8 s. It splits each value into leaves and joins them again for DuckDB's Parquet writer.

## Checks

- The differential test draws nested types, values, changes of fields and queries.
- Of the 15 nested files of `apache/parquet-testing`'s `data`, 12 load with the values that pyarrow reads. One has a page above 128 MiB, and one a wrong row count; both are refused by name. pyarrow refuses the last.
- PyIceberg 0.11 reads and filters the exports, but turns a NULL list of structs into an empty one: its source rebuilds such a list from the offsets alone. No other Iceberg reader was run.

## Not done

- A fallback to DuckDB gets a nested column through the node, on one thread, and with all of its leaves.
- `cardinality` of a map, `@>`, `LEFT JOIN unnest` and all constructors of nested values run in DuckDB.
- The fault tests have no nested column.
- A subscript with a constant key could be cached as a scalar column. That would give a scan of all rows of a map the speed of a flat column too.
