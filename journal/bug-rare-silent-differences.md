# Five rare forms give other results than in PostgreSQL

- Ids: none
- Rank: 3
- Status: open
- Finder: an independent tester (a model), testing the PostgreSQL port
- Known issue: On the PostgreSQL port, `regclass` and `regtype` print as numbers, `ntile` reads its argument in each row, `extra_float_digits` is ignored, a series of days that ends in a repeated hour can have one more row, and a view rounds a product of quotients to 22 decimals.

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

Each needs a local change, or a refusal that spares the uses that work today. Not attempted, for lack of time.

## Failed attempts

None.

## Cost

None.

## Tests

Five methods of `KnownDifferenceTest` name this file, and are expected to fail.
