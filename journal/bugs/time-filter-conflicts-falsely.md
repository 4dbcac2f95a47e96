# A truncated time filter conflicts with rows outside it

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing transactions

## Symptom

`INSERT INTO totals SELECT count(*) FROM events WHERE ts::DATE = DATE '2026-12-05'` read the whole table, and got `CONFLICT` for a row of another month.

## Cause

Only the Java executor inverted functions of a time column. Writes and declared queries take their filters from `ConditionParser`, which knew only bare columns.

## Fix

A `Condition` carries the casts, `date_trunc` calls and changes of zone around its column, and `TimeConversion` turns them into a range.

## Failed attempts

The executor's filters were not reused: they need a plan, which statements on temporary relations lack, and some depend on the rows of other tables.

## Cost

In another zone than UTC, the range has a margin of one day for each change of zone. `year` and `time_bucket` [followed later](wide-reads-conflict-falsely.md).
The PostgreSQL port's `date_trunc` of a `timestamptz` to an hour or less in another zone than UTC covers the whole table, because it is translated to a subtraction.

## Tests

`TimeFilterConflictTest`. `TimeFilterTest` compares 315 filters with DuckDB's evaluation, on rows at the boundaries of the units.
