# A string beside a DECIMAL is rounded to its scale

- Status: open
- Ids: a lead beside atksql-1
- Rank: 3, since the manual has described it since release 0.3.0
- Found by: an independent tester (a model), testing [the fix of rounded decimals](common-type-drops-decimals.md)

**Symptom.** Over HTTP, `coalesce(price, $1)` with the string parameter `"0.001"` gives 0.00, as does the literal `'0.001'`. That holds for `DECIMAL(12,2)` as for `DECIMAL(38,2)`.
`{"type": "DECIMAL", "value": "0.001"}`, which [both clients send](parameters-sent-as-text.md) for a decimal, gives 0.001.

**Cause.** A string takes the type of its context, through a cast that rounds. The common type is not involved.

**Attempts.** None was implemented. The Java executor casts a string to the type of its slot in a cached plan, and the binder, pruning and stored deletes each evaluate it too.
All must change together, or a `DELETE` and a `SELECT` with one condition would choose different rows. That also changes documented behavior, and no time was left to have it tested.

**Test.** `CommonDecimalTypeTest.keepsTheDecimalsOfAString`, expected to fail.
