# Beside a date, `OVERLAPS` and `age` drop the time of an untyped value

- Status: fixed
- Ids: drivers-3
- Rank: 2
- Found by: an independent tester (a model), testing drivers of the PostgreSQL port

## Symptom

`(first_day, last_day) OVERLAPS ($1, $2)` on `date` columns cut `2026-03-04 22:00` to its day, so a sum and a `DELETE` missed a row. `age($1, first_day)` did the same. In `UPDATE t SET day = $1 WHERE ts > $1`, the parameter became a date.

## Cause

Both rules gave an untyped value the common type `date`, for which PostgreSQL has neither function. The translator also read `SET` before `WHERE`, and the first use decides a parameter's type.

## Fix

Beside only dates, an untyped operand of these two becomes a `timestamptz`. `WHERE` is read before `SET`, as in PostgreSQL.

## Failed attempts

None.

## Tests

`ParameterTypeTest.keepsTheTimeOfAnUntypedValueBesideADate` and `takesTheTypeOfAParameterFromWhereBeforeSet`.

## Cost

None known.
