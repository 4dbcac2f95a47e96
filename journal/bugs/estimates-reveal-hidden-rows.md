# A tenant derived hidden values from the order of a join's rows

- Status: fixed
- Ids: tenants-1
- Rank: 1
- Found by: an independent tester (a model), testing row policies, tokens and quotas

**Symptom.** With about 150 joins, a tenant found another tenant's name and greatest salary. The order of the rows, or an error, showed whether a hidden value was in a range that the tenant chose.

**Cause.** A join builds on the input with the smaller estimate. `RestrictedScan` passed on estimates that test the statement's filter against bounds and dictionaries of all tenants.

**Fix.** The scan now returns only what follows from the visible rows. Reading it for other channels found these:

| Channel | Now |
|---|---|
| Estimates | Exact counts of the visible rows |
| Segments in the order of their bounds, for `ORDER BY ... LIMIT` | The rows up to the 1,024th visible key, then the others, each in stored order |
| Segments in the order in which they are cached or arrive | Stored order |
| Batches that end with a segment, which decide whether a row beyond a `LIMIT` raises its error | Batches of fixed sizes |
| Dictionaries, and the wide layout of a decimal, which moves a statement to DuckDB | Values are copied |
| A filter that starts to apply in the middle of a pass | Ignored |
| Key bitmaps, first rows per key, and key ranges | Not used |
| Tested rows, which decide about workers and the memory forecast | Returned rows |
| Memory for decoding, which counted toward the statement's limit | Only in the node's budget |
| A materialized view that was used because a file's hidden groups matched | Used only if a visible group matches |
| Cached partial aggregates, which a filter on hidden bounds had the node compute, and which changed a later sum's rounding. The first fix missed this; a tester of it found it (retest-tenants-2). | Only stored ones are used |

**Options that were rejected without building them.** Estimates from the policy's filter alone still count the hidden rows of shared files, which a join with `range(n)` reads out. A constant estimate would hash the large side of a join. Ignoring the order hint would make a tenant's ten newest rows a scan of its whole history.

**Cost.** Only for tokens with claims. A join, a large aggregation and any statement that DuckDB runs first count the visible rows. `DISTINCT ON` reads all of them, and a materialized view serves only compacted files. Cold scans fetch ahead but do not decode ahead, and text is grouped without dictionaries. Not measured.

**What remains.** The stored order [depends on the sizes of files](row-order-reveals-file-sizes.md).

**Test.** `HiddenRowsTest` changes only the values and the number of hidden rows, and compares columns, rows in order, errors and the executor. `MaterializedViewTest.givesATenantEqualRowsIfOnlyHiddenGroupsDiffer` and `givesATenantOneSumWhicheverPartialsAreCached` do so for partial aggregates.
