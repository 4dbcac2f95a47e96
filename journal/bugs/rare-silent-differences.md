# Rare forms give other results than in PostgreSQL

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the PostgreSQL port

## Symptom

- A `regclass` or `regtype` is printed as its number.
- `ntile` reads its argument in each row, not in the first of the partition.
- `extra_float_digits` below 1 has no effect.
- A series of days that ends in the repeated hour of a clock change can have one more row.
- A view rounds a product of quotients to 22 decimals.

## Cause

In order: the catalog represents these types as integers; DuckDB defines `ntile` so; the encoder ignores the
setting; the series compares local times; `Numbers.storeNumeric` refuses lost digits only below 1e-7.

## Fix

- A `regclass`, `regtype` or `regnamespace` [prints as its name](oid-alias-printed-as-number.md). A table on the search path has no qualifier.
- `ntile` fails if its argument differs from that of the previous row.
- `extra_float_digits` accepts only 1 to 3.
- A series of days fails if it starts in the first pass of a repeated hour, or ends there within an hour of its own time of day.
- The digits of a view [remain](postgres-quotient-last-digits.md).

## Failed attempts

None.

## Cost

None.

## Tests

`ValueSemanticsTest.printsAnOidAliasAsItsName`, `RefusedStatementTest.acceptsOnlyExactFloatDigits` and three cases of `refusesAndChangesNothing`, which
all fail at `9f13285c`. The last section of `rewrites.sql` has the neighboring forms that must work.
