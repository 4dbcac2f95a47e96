# Row policies

## Problem

Dashboards are customer-facing, but rights stopped at the dataset. ClickHouse's reports show what to avoid: counts and bounds from metadata that ignore a policy
(<https://github.com/ClickHouse/ClickHouse/issues/37454>), and projections that expose hidden rows (<https://github.com/ClickHouse/ClickHouse/pull/108462>).

## Where a policy is stored

Only the last option was built.

| Option | Assessment |
|---|---|
| Beside the tokens | Not atomic with the commit that creates or renames the table. |
| In the table's schema | A restore brings back an old policy, and a dataset's policy has no place. |
| In the head or the dataset's entry | Replicas follow only their datasets, so each query needs another read, or each witness response carries the text. |
| In the relation tree, by table id | The feed, checkpoints and verification already handle that tree, and a query has its nodes cached. A commit may rewrite the leaf, so count and length are limited. |

A key by name leaks through time travel: drop `secret`, create another `secret` with `USING (true)`, and the old rows become public. So the key is the id, and
a replacement records its last 64 predecessors. Columns are mapped by id for the same reason. The sequencer moves policies with a table, because a writer with an old
snapshot would revive a dropped one.

A query of the latest version takes the policies from its own snapshot. Any other query of a tenant needs one more read of the witnesses; that was not measured.

## How it is enforced

The filter joins the `ScanRequest` after the plan lookup, so tenants share plans and PostgreSQL translations. A predicate in the SQL would let an optimizer
evaluate the user's expressions first.

Two shortcuts of the scan ignore its filter. `RestrictedScan` wraps the scan, so that a new shortcut does not compile until it has a rule.

| Shortcut | Rule | With the rule removed |
|---|---|---|
| Above 2 million rows, DuckDB reads whole row groups | Disabled; the tenant's rows stream from Java | `RowPolicyTest` gets "Could not convert string 'secret'", and the differential test fails |
| Partial aggregates | Used, with the filter, only if grouped by the policy's columns | Without the filter, `MaterializedViewTest` fails |

Conditions have their own small parser. Substituting claims into `PredicateCompiler` would accept more syntax, but its casts are DuckDB's, which round `'7.4'`
to tenant 7. It would also tokenize for each statement, and one unconvertible claim would invalidate a whole OR.

## Cost

`PolicyBenchmark`: 10,000 tenants with 100 rows each, in the Java executor alone. Batches of 100 statements alternate between the forms. The table has the last ten
of twelve rounds, on a loaded machine.

| Statement | Written filter, CPU microseconds | Policy / written, median | Range |
|---|---|---|---|
| Count | 6.7 to 13.1 | 1.030 | 0.991 to 1.075 |
| Group | 11.8 to 18.2 | 1.041 | 1.029 to 1.060 |
| Join | 25.2 to 39.1 | 1.041 | 1.033 to 1.081 |

That is about 0.5 microseconds per table. The target was 5%: the medians meet it, and 5 of 30 rounds miss it. A tenant's large scan in DuckDB was not timed. It loses the
parallel Parquet reader, so it is expected to be slower than a written filter that uses that reader.
