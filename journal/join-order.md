# Join order at run time

## Problem

Joins ran in their written order, and a build side narrowed the other scan only by a range or a short list. TPC-DS q72 took 31 times as long as plain DuckDB.
A cached plan serves all tables with equal schemas and all parameters, so it cannot hold an order that depends on data.

## Options

| Option | Outcome |
|---|---|
| Inputs with a local filter first | A prototype gave 2.8 on q72. It knows neither sizes nor many-to-many joins. |
| A search over estimated cardinalities | Not built. Files have no distinct counts, and errors multiply with each join. |
| **Order while reading** (`JoinScheduler`) | Chosen. All inputs but one are collected for hash tables anyway, and then their row counts and fan-outs are known. |

The scheduler collects the smallest relation, narrows all its neighbors by a bitmap of its keys, and joins it at once only where its keys are unique.
Only "smallest" needs an estimate, for which the scan tests one block in 64 of up to 16 decoded segments. A row policy is part of the sampled filter, and tokens with claims cannot run `EXPLAIN`.

## Measurements

Time over plain DuckDB's on the same Parquet files, for 147 queries of TPC-H, TPC-DS and a truck fleet. Each column is one run of an earlier runner with the method of `bin/measure-queries`,
on eight cores of a shared machine. All answers were right. The rules within a column were not timed one by one.

| Query | Before | Order, bitmaps, filters from `OR` | Also the rules below, and parallel operators (load average up to 95) |
|---|--:|--:|--:|
| Geometric mean; worst | 0.86; 31 | 0.67; 11 | 0.34; 2.0 |
| TPC-DS q72 | 31 | 1.1 | below 0.9 |

| Outlier in the middle column | Cause | Rule |
|---|---|---|
| TPC-H q13 (6.8), q9 (3.5) | `LIKE` compared code points | `indexOf` for patterns without `_` |
| TPC-DS q39b (4.2), q11 (2.9) | The `OR` of a CTE's filters had one test of an aggregate, so nothing passed the aggregation | Push what an `OR` implies for the keys |
| TPC-DS q95 (3.9) | A shared self-join of 6.6 million rows could not be narrowed | Inline a CTE that joins two unfiltered tables |
| TPC-DS q93 (2.8) | A left join stayed outer below an inner join on its optional side | Join keys reject NULL |
| TPC-H q21, TPC-DS q21 (2.0) | Fallbacks that appear only with parameters | Read `EXISTS` with `<>`, and `BETWEEN` |

## Wrong guesses

- **The bitmap test can pause while most rows pass.** With clustered keys it let 17 to 106% more rows through. It also made the matcher depend on the order of calls, whereas deletion vectors evaluate the filter separately. A sample now decides once.
- **Narrowing pays whenever the other side is no smaller.** A join of 20 rows went from 0.042 to 0.071 ms. It needs twice the rows again.

## Short statements

`ExecutorBenchmark`, median ms before and after, from one run side by side: a join of 20 rows 0.017 and 0.017; of 10,000 rows 0.154 and 0.148; of 500,000 rows 4.7 and 5.0;
two joins of 10,000 rows 0.234 and 0.210. **Two joins of 20 rows pay for the ordering: 0.028 and 0.049.**

## Limits

Outer, semi and anti joins keep their written position. The joins that the scheduler creates do not run in [key ranges](key-ranges.md), unless the whole graph does.
