# pgjdbc rounds a numeric to the scale of an earlier execution

- Status: fixed
- Ids: pgwire-1
- Rank: 1
- Found by: an independent tester (a model), testing the PostgreSQL port

## Symptom

A `PreparedStatement` for `SELECT quantity * ?` ran five times with 2, and then returned 0 for 3 * 0.15. After another session had replaced a `numeric(10,2)` column with a `numeric(10,4)`, it returned 0.00 for 0.0049.

## Cause

The port described each numeric with the precision and scale of DuckDB's result, which follow the values of parameters. pgjdbc keeps one description, and `getObject` rounds to its scale. The check for a changed result type compared only OIDs.

## Fix

As in PostgreSQL, only a plain column or a cast to `numeric(p,s)` is described with a precision. If a described precision changes, the execution gets `0A000`, on which drivers prepare the statement again.

## Failed attempts

None.

## Tests

`ReusedStatementTest`.

## Cost

Result metadata reports no precision for a computed numeric. Speed was not measured.

## Stored results

With pgjdbc, a `PreparedStatement` that had run five times could round a computed `numeric` to the scale of an earlier execution. Recompute what an application has stored from such results.
