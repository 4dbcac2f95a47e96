# A text column that is compared with a number is rounded

- Status: fixed up to the 18th decimal; open beyond it, and for the rare forms below
- Ids: a remainder of [the fix of rounded strings](string-beside-decimal-is-rounded.md)
- Rank: 2
- Found by: a developer (a model), fixing that bug

**Symptom.** On both ports, `code = 2` found the `VARCHAR` value `'1.5'`. Over HTTP, so did `IN`, `CASE code WHEN`, `nullif` and a join, and `'0.005'` equaled the `DECIMAL(9,2)` 0.01. Plain DuckDB does the same, and PostgreSQL refuses the comparison.

**Cause.** DuckDB casts the text to the number's type, which rounds. It refuses `<`, `BETWEEN`, list functions and `IN` with a subquery for these types, and compares rows as text.

**Fix.** `ComparedText` finds such casts in the bound plan, and `CommonTypeOperands` casts the operands to `DECIMAL(38,18)`, or to up to 30 digits before the point beside a wider type. `nullif` gets the cast on its second operand only, which keeps its result type.

`USING` and `NATURAL` have no operand to cast. `TextJoinKeys` gives the side with the text a semi join, which adds no column, and drops the rows that would be rounded. If the join returns that side's unmatched rows, such a row is an error.

The Java executor already left text with a fraction to DuckDB when it needs an integer, so `code = 2` keeps its cached plan and its materialized views. A comparison with a `DECIMAL` runs in DuckDB.

**Gaps of that fix (asql-4, rank 2).** Found by an independent tester (a model), testing the SQL fixes. If the probe that finds the operands' types did not bind, the statement silently kept its rounding. That happened when `GROUP BY` spelled an unrelated equality in another case or with another qualifier. `COLUMNS(*) = 2` and `code.nullif(2)` got no cast either.
Names are now compared without case, an equality with a string literal is not probed, and the method call is expanded. A probe that still does not bind, and `COLUMNS` over text and other types, are refused if the statement converts text to a number. `comparesByTheExactValueInOtherSpellings` and `refusesAComparisonThatItCannotRewrite` in `ComparedTextTest` failed before.

**Earlier attempt.** The same casts without `USING` and `nullif` were not kept, since cases of `JsonComparisonTest` asserted that `'1.4'` equals 1. They showed that plain text is neither refused nor compared as a `DOUBLE`, and now show that with `'1.0'` and `'1.00000000000000001'`.

**Cost.** A statement with text and an equality is planned once more, unless its Java plan is cached. In DuckDB, comparing 3 million texts takes about 160 ms instead of 44 ms. Text in hexadecimal or above 30 digits is a conversion error in such a comparison. A new materialized view must cast text that it compares with a `DECIMAL`.

**Still open.**

- Decimals after the 18th, or the 8th beside a 38-digit type, are rounded, so `'1e-30'` equals 0. Telling that exactly needs the text several times or a lambda, in every such comparison.
- A statement without decimals is not inspected above 1 Mi characters, or if its plan exceeds a limit; nor is one whose plan DuckDB cannot serialize. Refusing those would refuse statements that compare no text with a number.
- By reading: the stored totals of a materialized view of 0.3.0 that compares text with a `DECIMAL` keep the rounding.

**Tests.** `NumericStringTest.comparesATextColumnByItsExactValue` failed without the fix. `ComparedTextTest` covers the forms, in queries, deletes, updates and views; its `comparesTextBeyondTheEighteenthDecimal` is expected to fail. The differential test generates such comparisons.
