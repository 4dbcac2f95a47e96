# Iceberg export

**Problem.** Spark must read any tables at one version. An Iceberg data file is a whole object, but
most recent Lockstep files are byte ranges of packs. Iceberg also has no predicate deletes.

**Choosing the version.** Iceberg has no snapshot across tables, but the REST protocol lets
`/v1/config` return a prefix that the client puts in every later path. The prefix is the version
number, so nodes keep no session and `latest` is resolved exactly once. Each request opens that exact
version, which renews its pin.

**Describing the rows.** Only the chosen option was built; the others were judged on paper.

| Option | Verdict |
|---|---|
| Write Iceberg metadata on every commit | Every commit would pay for manifests and standalone files that only rare readers need |
| Rewrite the whole table on load | Costs the table's size; the last row of the timings below is this case |
| Iceberg equality deletes for upserts | Packs and predicates still need a rewrite, and PyIceberg 0.11 does not read equality deletes |
| Position deletes for affected files | Saves the upload, but not the scan. The next step if loads with pending deletes matter. |
| Server-side scan planning | Could export only the files of one query, but is off by default in both clients |
| **Reference clean files, rewrite the rest** | Chosen. The result has no delete files, so it asks the least of a reader. |

**No coordination.** Files get random names and the metadata file a fixed one, written last with a
conditional PUT. A node that loses the race serves the winner's file. Objects of lost or crashed
attempts need no intent, because the whole directory is deleted with its version.

**Library.** `iceberg-core` writes the manifests. It runs without Hadoop, and with Avro and its other
new dependencies adds about 8 MB to a 237 MB release. `TableMetadata.newTableMetadata` renumbers
fields, which would break tables with a dropped column, so the builder is used.

## Load times

Two nodes with four query threads each and the `s3` store latency profile, on 32 shared cores at a
load average of 66 to 76. Each figure is one `GET` of the table, at the version of the commit that
made the change. The large table has 10 million rows in 7 files and 185 MiB.

| Table | Files referenced / written | First load, ms | Same node again, ms | Other node, ms |
|---|---|---|---|---|
| 1,000 rows, upsert and delete pending | 0 / 1 | 862 (new JVM), 388, 394, 358, 439, 335 | 5-22 | 41-180 |
| Large, unchanged | 7 / 0; in the first run 6 / 1 | 423, 187, 235 | 4-5 | 46-91 |
| Large, small appends | 7 / 1 | 298, 373, 387 | 4-8 | 41-51 |
| Large, one row deleted | 6 / 1 | 2,485, 2,212, 2,144 | 4-13 | 48-71 |
| Large, rows deleted in every file | 0 / 5 | 4,985, 4,298, 4,678 | 4-27 | 62-92 |

A load without a rewrite is three store round trips: the lookup, the manifests, the metadata file.
Nothing larger than this table was measured.

With a retention of 20 s, a version that was loaded every 5 s for 70 s kept its export. The next
version, loaded once, answered 410 by then, and every other export was gone.

## Planning

In a keyed table every data file can replace rows of every older one, and the first planner compared
all pairs. `BoundsTree` now indexes the files that could stay in place, and each upsert or delete removes
those that it may affect. Each node splits on the key column that best separates its halves, because in
a key such as (tenant, event id) the first column can overlap in every file.

`ExportPlan.create` on 20,000 files with disjoint key ranges, in alternate runs on four shared cores, took
11.6, 7.3 and 12.1 s before, and 0.37, 0.44 and 1.54 s after. An unkeyed table's files stay in the order
of the file index, so deletes on a column that does not follow that order still test most files.

## What went wrong

- **UUID filters returned no rows.** UUID columns were first exported as Iceberg's `uuid`, and a test
  that combined `device = '...'` with another condition by `OR` passed. Alone, the filter found 0
  rows instead of 1 for all 8 values tried. Parquet orders UUID statistics as unsigned bytes and
  Iceberg's Java reader compares them as signed numbers (apache/iceberg#14216), so it skips the row
  group. Omitting bounds from the manifest did not help, since the reader uses the footer. Exporting
  `fixed[16]` would keep files in place, but Spark users would have to compare bytes. UUIDs are now
  text. The price is that files with a UUID column are always rewritten. A second trial of `uuid`
  with Iceberg 1.12.0 lost the same 8 rows in Spark.
- **`x = 0` missed `-0.0`** in Spark. At first the test was changed to `abs(x) = 0` and the manual
  named the problem. See [the next section](#negative-zero).
- **A 404 for `HEAD` hung the next request** for the client's 180 s timeout. Helidon sends a body in
  response to `HEAD` if given one, and the client read it as the start of the next response.

## Negative zero

Spark found 0 rows instead of 25, 34, 20,000 and 26,667 in four tests. Manifests were not the cause,
since exports have no floating-point bounds, and neither were footer statistics: the range -0.0 to 2
contains 0. Iceberg's reader skips a row group whose dictionary lacks the literal, and compares with
`Double.compare`, for which the two zeros differ. `plainIcebergMissesNegativeZeroInDictionary` shows
the same loss, 0 rows instead of 25, on a table that Spark itself wrote through a Hadoop catalog.

The defect is Iceberg's, but an export can avoid it.

| Option | Verdict |
|---|---|
| Store or export -0.0 as 0.0 | Changes values |
| Rewrite every file with a floating-point column | Costs the size of most tables |
| Scan the columns for -0.0 with SQL | Reads whole columns on every node that exports |
| Record -0.0 in a file's bounds | Free to check, but changes the format and does not cover existing or imported files |
| **Read the dictionary pages, and rewrite the files that hold -0.0 without dictionaries** | Chosen and the only one built. The four tests pass, and a file with +0.0 stays in place. |

The check costs one GET for the footer of each standalone file whose bounds allow a zero, and one for
each dictionary whose statistics do. A node caches the result. Its time on
a large table was not measured. Lockstep's own encoder now writes no dictionary for a chunk with
-0.0, so only files from DuckDB and imports are rewritten.

## Precautions

- Referenced files belong to the live table, so exports set `gc.enabled=false`, and Spark refuses
  `DROP TABLE ... PURGE`.
- Spark can answer `min` and `max` from manifest bounds, and Lockstep's bounds need not be tight.
  Exports declare the metrics mode `counts`, which turns that off but not pruning.

## Imported files

Imported files were first referenced in place, unless a check of the footer predicted that a reader would fail. That list grew with every test: names in another case, field ids,
JSON, four Arrow types, RLE booleans, `#` in a key. The next two cases were silent and not visible in a footer: empty data pages (PyIceberg read 0 of 3 rows), and a changed file.

| Option | Verdict |
|---|---|
| Check more properties | Cannot detect a later change, and guesses about every reader |
| Copy the bytes | Detects a change, but keeps the foreign encodings |
| Rewrite for each export | Costs the table's size for every version that is loaded |
| Reuse the files of a retained export | A daily job finds none, since exports expire after an hour |
| Let compaction replace an exported table's imports | A reader would change the table, and a tagged version would gain nothing |
| **One rewrite per file entry and schema, shared by all versions** | Chosen, and the only one built |

The copy has a fixed name, so nodes need no coordination: the first conditional PUT wins. The rewrite verifies the import's checksums. A later export costs one GET
of each copy's footer and no PUT (`TableExportTest`), as the footer check did before.

The orphan scan deletes a copy once no retained version has its entry and schema, so deleted rows and dropped columns leave it as they leave other files. Naming the schema makes that test
simple, because a schema id only grows. The price is that any `ALTER TABLE` causes new copies. A name from the file's column types would avoid that, but
could be valid only in the middle of a range of versions, which the scan does not read.
