# Some statements with wide decimals of two scales are refused

- Status: open for rare forms
- Ids: the rest of atksql-7 and atksql-2
- Rank: 3
- Found by: an independent tester (a model), testing [the fix of rounded decimals](common-type-drops-decimals.md), and the fixer of those finds

**Symptom.** Over HTTP, a statement that release 0.3.0 answered with rounded values is `INVALID_SQL` until it casts them to one type.

**Cause.** `CommonTypeOperands` could not mark those operands.

**Fixed.**

- A statement above 256 KiB. The heap for its syntax tree is reserved as for any other, so only the markers need a limit: 100,000 operands.
- An `UNPIVOT` that names its columns with strings, and `*COLUMNS(...)` in a list or a function. DuckDB accepts no `IS NULL` inside the latter, so the marker is now an equality.
- A `GROUP BY` expression that a join repeats with other qualifiers.

**Still open.**

- An `UNPIVOT` of several values. Casts were tried: DuckDB accepts only bare columns in its tuples. Casting the source's columns instead would change those that also belong to another value.
- A union with `BY NAME`, or with a star before the item, that is sorted by an operand's expression (by reading).
- A materialized view of 0.3.0 with such an expression blocks a replacement of its table that gives its columns other ids or types (by reading).

The refusal applies nothing and names the remedy; the old answer was silently wrong.

**Tests.** `CommonDecimalTypeTest.keepsTheLargestScaleInALongStatement` failed without the fix. `keepsTheLargestScaleInAnUnpivotOfSeveralValues` is expected to fail.
