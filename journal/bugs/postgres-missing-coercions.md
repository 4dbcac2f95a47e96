# USING, arrays, rows, views and parameters get other types than in PostgreSQL

- Ids: postgres-12
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the PostgreSQL port

## Symptom

A `USING` column of an integer and a numeric was divided as an integer. A date in an array of timestamptz was converted in UTC. A row compared with a subquery
treated NULL as a value. A recursive array was rounded. `||` on a view's jsonb joined text. An untyped parameter had a type for each use.

## Cause

The translator left these conversions to DuckDB, or lacked the type.

## Fix

The merged column and array elements are cast to the common type. `ParameterUsage` finds a parameter whose uses differ, and a second pass gives it the first type.
The row comparison, the recursive array, and `||` of json and an untyped literal are refused.

## Failed attempts

None.

## Cost

`||` of a real json column and an untyped literal now needs a cast too, since a stored jsonb is json.

## Tests

`ValueSemanticsTest.convertsToTheCommonType`, `givesAnUntypedParameterOneTypeBeforeAndAfterItIsDescribed` and `refusesWhatDuckDbWouldComputeDifferently` failed without the fix.
`coercions.sql` and `queries.sql` have cases. The reproduction holds.
