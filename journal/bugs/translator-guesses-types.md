# Beside DuckDB's syntax, the PostgreSQL translator guesses types

- Status: fixed
- Ids: workflow-1, workflow-2, workflow-3, workflow-4, workflow-5, workflow-6, workflow-8
- Rank: 1
- Found by: an independent tester (a model), testing a week of plain use

## Symptom

All on the PostgreSQL port:

- `round(x, 1)` was 0 above `PIVOT`, `UNPIVOT`, `UNION ALL BY NAME`, `* REPLACE`, `* RENAME` and `COLUMNS`, and in a lambda.
- A `MERGE` clause without a list of values stored an average of 750 as 7.5e+66.
- `try_cast(x AS numeric)` divided by 10^64, so a `DELETE` removed other rows.
- An average never matched in `SEMI JOIN ... USING`, `ANTI JOIN ... USING`, `MERGE ... USING (column)` or `IN [...]`.
- In and above these constructs, casts and comparisons used UTC and not the session's zone.
- With any of them, or `* EXCLUDE` or `range`, the whole statement computed its quotients as doubles.
- A parameter in `PIVOT` was not bound.

## Cause

The translator copied these constructs as text, and gave their columns an unknown type. Rules then took such a value for a numeric, or for a value without a time zone.
A numeric without a fixed scale is held as [its value times 10^64](../postgres-numeric.md), and copied text neither applied nor removed that factor.

## Fix

Each construct is translated to typed expressions:

| Construct | Translation |
|---|---|
| `PIVOT`, `UNPIVOT` | Aggregates with `FILTER`; `unnest` |
| `UNION BY NAME` | A `UNION` of aligned columns |
| A star with modifiers, `COLUMNS`, `struct.*` | A list of columns. DuckDB matches the patterns on the names. |
| A lambda, a list comprehension | Parameters with the list's element type |
| `try_cast` | The session's zone, and the checked text of a numeric |
| An implicit `MERGE` clause | A list of values with assignment casts |
| `IN [...]` | A common type |

The statement-wide fallback to doubles is gone. `USING` has the same checks in every join and in `MERGE`.
A value still has no type as `#1`, as `COLUMNS` outside a select list, or as an accumulator of `list_reduce` whose type changes. `OpaqueValues` and `Calls` refuse what needs that type.

## Failed attempts

None. Keeping DuckDB's `PIVOT` around translated aggregates was rejected: it takes one aggregate for each expression, and an exact average needs two.

## Tests

`EngineSyntaxTest`. `testing/postgresql/cases/extensions.sql` compares each construct with standard SQL on PostgreSQL, in three time zones.

## Cost

- New refusals with `0A000`, which the [manual](../../docs/guides/postgresql.md) lists.
- These constructs now follow PostgreSQL: `7 / 2` in `PIVOT` is 3, an implicit `MERGE` clause rounds as an assignment does, and `PIVOT` compares its values in the key's type and not as text.
- Quotients in such statements are exact, and so slower than doubles. A `PIVOT` tests each row once for each output. Neither was measured.
- A view keeps the translation of its creation, so one that an earlier release created with these constructs must be created again.

## Stored results

`MERGE` with `UPDATE`, `UPDATE SET *`, `INSERT`, `INSERT *` or `BY NAME` stored averages and quotients times 10^64 in floating-point and text columns, and converted `timestamptz` in UTC. Find the former with `WHERE abs(x) > 1e40`, and run the `MERGE` again.

`try_cast(x AS numeric)` gave nearly 0. Recompute what was stored from it. An `UPDATE` or `DELETE` that filtered on it changed other rows: compare the versions with `diff`, and restore the rows.

`round(x, n)` and `x::numeric` above `PIVOT`, `UNPIVOT`, `UNION BY NAME`, `* REPLACE`, `* RENAME` or `COLUMNS`, or in a lambda, gave 0 or nearly 0. Outside UTC, days and hours in and above these constructs were those of UTC. With any of them, `* EXCLUDE` or `range`, quotients had only double precision. Recompute the tables that were written from such queries.

An average or a quotient never matched in `SEMI JOIN`, `ANTI JOIN` or `MERGE` with `USING (column)`, or in `IN [...]`. `OVERLAPS` and `age` beside a date dropped the time of an untyped value. Check the writes that filtered on them.
