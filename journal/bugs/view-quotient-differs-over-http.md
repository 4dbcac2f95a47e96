# Over HTTP, a quotient in a view of the PostgreSQL port has 22 decimals

- Status: open
- Ids: K18 (the quotients)
- Rank: 2
- Found by: a model, reading the manual

## Symptom

A view with `1 / 3000000.0` gives 24 decimals on the PostgreSQL port, and that value rounded to 22 over HTTP. At least 16 digits agree, since an inexact value below 1e-7 is an error.

## Cause

PostgreSQL gives each quotient its own scale. A column of DuckDB has one scale and at most 38 digits, so the view's stored SQL casts to `DECIMAL(38,22)`.
No scale fits all rows: an average of 10^15 and this quotient need 40 digits in one column. Text would be exact, but a statement over the view could no longer compute with it.

## Failed attempts

`Numbers.storeNumeric` was made to fail for every inexact value. The tests of views passed, and the case above became an error. But so does an error rate of 1 in 30,000, and the product of two averages, depending on the rows of the day.
A dashboard over HTTP would stop for a difference after the 16th digit, so the change was undone.

A scale of 24 would hold every single quotient from 1e-8 on, but would fail over HTTP from 1e14 on, as for an average of microseconds, and still round products. The types cannot choose between the two scales, since a count and a time are both `bigint`. It was not built.
Nor was a scale of 24 only where narrower types bound the quotient. That would pass the test, but leave each rate of two counts as it is, and change the documented type of the column.

## Test

`ViewTemplateTest.givesTheSameQuotientOverHttp`, expected to fail.
