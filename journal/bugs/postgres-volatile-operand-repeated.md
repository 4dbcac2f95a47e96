# A random operand is evaluated several times for one value

- Ids: postgres-11
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the PostgreSQL port

## Symptom

`date_trunc('hour', ...)` of a random time had minutes, and `nullif` of a random number returned the excluded value. `IN`, `ANY`, `ALL` and row comparisons had the same fault.

## Cause

Only a single template bound its operands. Rules that derive several operands from one, and DuckDB's own `nullif` and `IN`, repeated them.

## Fix

Every call, operator and cast passes through `VolatileOperands`. It applies the rule to references, and binds them in a lambda if a volatile one occurs twice.
An aggregate or set-returning function cannot stand in a lambda, so it refuses a repeated volatile argument that is not a float.

## Failed attempts

None.

## Cost

A rule with a volatile operand is translated twice. `avg` of a random integer and similar calls are refused. Not measured.

## Tests

`ValueSemanticsTest.evaluatesAVolatileOperandOnce` failed without the fix. `coercions.sql` has cases. The reproduction holds.
`DialectTest.refusesExcessiveNesting` now casts `pi()`: the casts of `random()` no longer grow exponentially.
