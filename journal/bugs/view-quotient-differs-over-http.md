# Over HTTP, a quotient in a view of the PostgreSQL port has 22 decimals

- Status: open
- Ids: K18 (the quotients)
- Rank: 2
- Found by: a model, reading the manual

## Symptom

A view with `1 / 3000000.0` gives 24 decimals on the PostgreSQL port, and that value rounded to 22 over HTTP.

## Cause

PostgreSQL gives each quotient its own scale. A column of DuckDB has one scale and at most 38 digits, so the view's stored SQL casts to `DECIMAL(38,22)`.
Equal values need a result type without a fixed scale in the HTTP API. Refusing such views over HTTP would stop every view with `avg`. Neither was attempted.

## Test

`ViewTemplateTest.givesTheSameQuotientOverHttp`, expected to fail.
