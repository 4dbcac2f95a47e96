# Assignments that lose digits

**Problem.** `INSERT` stored 8 for `7.5` in an integer column, where `append` refuses the value. It also dropped a time of day for a `DATE`, and an offset for a
`TIMESTAMP`, which `append` converts to UTC. The double 1234.1 became 1234.0999999999998689280 in a `DECIMAL(38,19)`.

| Option | Why not |
|---|---|
| Refuse every inexact assignment | `SET price = price * 1.1` and `INSERT ... SELECT avg(x)` would fail after an upgrade, depending on the data. |
| Decide by the source type, and round only doubles | A JSON parameter is a double, and a product of decimals is not. |
| Trace each column through DuckDB's bound plan | Exact, but a second plan for every statement. Not built. |
| **Round what the statement computes, refuse what it copies** | Chosen. |

The distinction is made on tokens. At first, one computed column in any subquery made every column count as computed; see [that bug](bugs/copied-column-rounded.md). A view's columns count as copied, which needs an upgrade step.

The check inspects the value's text, because a `SET` expression has no type before binding. The first version repeated the expression five times, and with it any
subquery; a lambda evaluates it once. Plain literals and parameters are decided in Java, so a long `VALUES` list gets no lambdas.
The PostgreSQL port already renders explicit casts, so it keeps PostgreSQL's rounding.
