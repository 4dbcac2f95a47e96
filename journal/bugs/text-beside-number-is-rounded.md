# A text column that is compared with a number is rounded

- Status: open
- Ids: a remainder of [the fix of rounded strings](string-beside-decimal-is-rounded.md)
- Rank: 2
- Found by: a developer (a model), fixing that bug

**Symptom.** On both ports, `code = 2` finds the `VARCHAR` value `'1.5'`. Over HTTP, so do `IN`, `CASE code WHEN`, `nullif` and a join, and `'0.005'` equals the `DECIMAL(9,2)` 0.01. Plain DuckDB does the same, and PostgreSQL refuses the comparison. Write `code::DECIMAL(38,18) = 2` or `code = '2'`.

**Cause.** DuckDB casts the text to the number's type, which rounds. It refuses `<` and `BETWEEN` for these types.

**Attempt.** `DecimalScales` looked for implicit casts of text to an exact number, and `CommonTypeOperands` cast the operands of such an equality or `IN` to `DECIMAL(38,18)`. That gave the right rows in queries, deletes and a materialized view. It was not kept:

- It failed 15 cases of `JsonComparisonTest`; those inspected assert that `'1.4'` equals 1. They need equally strict replacements, and the other suites had not finished.
- It plans nearly every statement with a text column and an equality once more.
- `USING` and `nullif` stayed wrong, as did digits after the 18th decimal.

**Test.** `NumericStringTest.comparesATextColumnByItsExactValue` is expected to fail.
