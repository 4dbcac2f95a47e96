# A string beside a DECIMAL was rounded to its scale

- Status: fixed
- Ids: a lead beside atksql-1
- Rank: 3, since the manual had described it since release 0.3.0
- Found by: an independent tester (a model), testing [the fix of rounded decimals](common-type-drops-decimals.md)

**Symptom.** Over HTTP, `amount > '0.005'` missed 0.01, `amount = $1` with `"0.001"` found and deleted 0.00, and `coalesce(price, '0.001')` gave 0.00. `id = '1.5'` found the integer 2.

**Cause.** A string takes the type of its context, through a cast that rounds. Four places evaluate it: DuckDB, the slots of a cached Java plan, pruning, and stored deletes.

**Fix.** A string with more decimals than its integer or `DECIMAL` context now means the numeric literal, in all four.

- `RoundedStrings` finds those casts in the bound plan, and `NumericStrings` replaces the strings. Equal strings can have different uses, so a probe gives each its own digits.
- A Java slot that would round hands the statement to DuckDB.
- Pruning and stored deletes share `NumericStrings.renderValue`.

A string that no `DECIMAL` holds, or whose literal does not bind, as in `round(x, '1.5')`, is refused. Deletes that are already stored keep their rows.

**Failed attempt.** The plan alone missed `x * coalesce('0.25', 1.0)`, since the binder folds a constant operand of arithmetic. The first 32 uncast strings that the plan lacks are therefore probed as a parameter, unless they are in a list. `ConditionSimplifier` also evaluated `'0.3' = 0 OR ...` before the check, and now leaves a constant that would be rounded.

**Cost.** A statement with a fractional string is planned once more, as one with a decimal is. One that needs the literal runs in DuckDB, and cannot define a materialized view.

**Not changed.** A `VARCHAR` column or expression that is compared with a number had [its own fix](text-beside-number-is-rounded.md). A string that spells a whole list is still cast to the list's type, as in DuckDB.

**Tests.** `CommonDecimalTypeTest.keepsTheDecimalsOfAString` failed without the fix. `NumericStringTest` compares queries with three forms of delete. The differential test now gives its reference the same literals.
