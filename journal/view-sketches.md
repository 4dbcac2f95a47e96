# Distinct counts, quantiles and variances in views

## Problem

Views refused `approx_count_distinct`, `approx_quantile` and `stddev`. The targets are 5% for counts and 2% of the rank.

## Options

| Aggregate | Option | Verdict |
|---|---|---|
| Distinct counts | DuckDB's HyperLogLog, which the Java executor copies | Its 1,024 registers have a standard error of 3.3%, so one group in eight would miss 5%. |
| | **DataSketches HLL with 8,192 registers** | 1.15%. Its composite estimator depends only on the values, whereas its default one depends on their order and so on compaction. |
| Quantiles | t-digest | Deterministic and better at the tails, but has no bound on the rank. |
| | **DataSketches KLL with k = 400** | 0.7% at 99%, and exact for small groups. It samples at random, so two reads can differ. |
| Variance | Count, sum and sum of squares | Cancels for values near 1e9, and is not 0 for equal values. |
| | **Count, mean and squared deviations, in one value** | Built. Fragments can now split a variance too. |

The error figures are the library's. `ViewSketchTest` checks the bounds on groups of 10 to 30,000 rows.

## Decisions

- **A view always uses its sketches, also without partial aggregates.** Otherwise its error would be 3.3% until compaction had run. The rewrite of [archives](view-archives.md) does that.
- **Other statements keep DuckDB's estimates,** so that both executors still agree. The planner accepts `approx_quantile`, and an execution in which no view has replaced it falls back before it reads a row.
- **A row that no partial aggregate covers is a state of 8 bytes,** its value or hash. A sketch for each row would take kilobytes. For the same reason a group keeps its first 128 values in an array.
