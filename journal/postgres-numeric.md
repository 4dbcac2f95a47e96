# A numeric without a fixed scale

## Problem

DuckDB's DECIMAL has a static scale, and its quotient is a DOUBLE. PostgreSQL rounds a quotient to about 16
decimal digits, and computes exactly from there. The difference shows wherever a later step is
ill-conditioned: `a / b - 1`, `x - avg(x)`, `floor(a / 3.0 * 3)`, equality, and rounding at a tie.

## Options

| Option | Verdict |
|---|---|
| A DOUBLE, rounded to 15 digits after each operation | Built first, and in use until this entry. `1000001 / 999999.0 - 1` kept 9 digits. Each seed of the differential test found another case, and each fix was another epsilon or refusal. |
| Rewriting `a / b - c` to `(a - b * c) / b`, or carrying a residual expression | Not built. Neither passes through a subquery, and growth rates are usually computed over a CTE. |
| `DECIMAL(38,20)` everywhere | Not built. A product of two overflows, and small quotients lose digits. |
| Decimal functions in Java, with a BIGNUM between them and DuckDB | Chosen |

## Design

`NumericFunction` has PostgreSQL's scale rules on BigDecimal. DuckDB calls it as scalar functions on text,
and the Java executor calls it directly, without the text. Where a value must be compared, grouped or summed,
it is a BIGNUM that holds the value times 10^64. DuckDB has no user-defined aggregates over JDBC, and
BIGNUM is its only type with an exact, unbounded `sum`.

- Equal values must have equal keys, so a key has no scale. Within an expression the text is passed on
  instead, also through CASE, `coalesce` and `lag`. After a subquery, trailing zeros are gone: the cast to
  text is then refused. A statement that divides such a value [passes the scale beside the key](bugs/postgres-quotient-scale.md).
- DuckDB casts a BIGNUM to DOUBLE implicitly, which would give a value that is 10^64 times too large. So a
  function gets a DOUBLE unless it is listed as accepting keys, and a statement with syntax whose types are
  not tracked, such as PIVOT, is translated again without keys. The generator passes quotients to every
  function.
- `floor(epoch / 300)` runs for each row of a Grafana panel. It is an integer division for dividends of up
  to 16 digits. Beyond that, PostgreSQL's rounding can reach the next integer.
- A view must be readable over HTTP, so its column is `DECIMAL(38,22)`. With the earlier 18 decimals, an
  error rate of 1e-6 had 12 digits.

The test's tolerance for inexact numerics went from 1e-14 to 2^-52, and its exemption for `stddev` is gone.
