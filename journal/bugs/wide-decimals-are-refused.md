# Some statements with wide decimals of two scales are refused

- Status: open
- Ids: the rest of atksql-7 and atksql-2
- Rank: 3
- Found by: an independent tester (a model), testing [the fix of rounded decimals](common-type-drops-decimals.md), and the fixer of those finds

**Symptom.** Over HTTP, a statement that release 0.3.0 answered with rounded values is `INVALID_SQL` until it casts them to one type, if it:

- is longer than 256 KiB;
- has an `UNPIVOT` of several values, or one that names its columns with strings;
- unpacks `*COLUMNS(...)` into a list;
- sorts a union that has a star or `BY NAME` by an operand's expression, or repeats a `GROUP BY` expression over a join with other qualifiers (both by reading).

A materialized view of 0.3.0 with such an expression still blocks a replacement of its table that gives its columns other ids or types (by reading).

**Cause.** `CommonTypeOperands` cannot mark those operands. The length limit bounds the heap for the syntax tree and the plan of the probe, so it was not raised.

**Why the fix stays.** The refusal applies nothing and names the remedy; the old answer was silently wrong.

**Test.** `CommonDecimalTypeTest.keepsTheLargestScaleInALongStatement`, expected to fail.
