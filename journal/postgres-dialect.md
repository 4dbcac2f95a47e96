# PostgreSQL's dialect on the PostgreSQL port

## Problem

The port announced PostgreSQL 14 and ran DuckDB's dialect. Of 59 dashboard expressions that were
compared with a PostgreSQL server, 15 gave another value without an error. `epoch/300*300` did not
bucket, and `DELETE ... WHERE id = $1` with `1.6` deleted id 2.

## Options

Only the last one was built. The others were rejected by reasoning, and nothing was timed.

| Option | Verdict |
|---|---|
| DuckDB settings per connection | They cover division, NULL order and the zone, and nothing else. A view would change its meaning with the reader's port. |
| Macros with PostgreSQL's names | They cannot change casts, literals or precedence, and they hide comparisons from pruning. |
| Rewriting DuckDB's syntax tree | Its parser has already applied other precedence (`a > 0 AND p->'k' IS NULL`), and each new shape costs a call. |
| A parser in Java that emits DuckDB's SQL | Chosen. Its cost is a second grammar, which must also accept DuckDB's additions. |

## Types

Most rules need operand types. Columns get theirs from a scope in Java, which never replaces a table or
column name with another. For other operations, DuckDB binds a query without tables, once for each
operation and operand types. That cache has no literals, schemas or zones in its key, so nothing invalidates
it. A translation still allocated 81 KB, so a node also caches the queries whose translation read no snapshot,
by text, parameters, zone, search path and grants.

## Which schemas

- A write is translated inside its transaction, for each execution. The idempotency fingerprint is that of
  the client's text, so a retry replays even after its table is dropped.
- A lone query is translated on the entry node, which does not follow its tables. The first plan was to
  open the latest version there and forward that exact version. That adds a barrier, a retention pin and
  cold manifest reads to every query. Instead the entry node uses the schemas that it saw last and sends
  their fingerprints. The executing node refuses a mismatch, and the entry node translates again.

[postgres-numeric.md](postgres-numeric.md) covers a `numeric` without a fixed scale.

## Wrong guesses

- Division by zero seemed to need a CASE that repeats its operands. DuckDB's `//` on floats is an
  ordinary division that fails on zero.
- DuckDB's common type of `DECIMAL(38,2)` and `0.001` was assumed to keep the digits. It rounds to 0.00 in
  COALESCE, UNION and lists, so those get an explicit cast.
- A view first kept a quotient as DOUBLE, and its readers then rounded half to even.

## Checks that DuckDB lacks

The differential test first had a list of accepted differences. It hid wrong values, and was deleted.

- DuckDB has no setting that makes float overflow an error. A CASE around each operation triples its
  operands at every level. So the condition repeats the operands without their own checks, and there is no
  check where the types bound the exponent, as in `n::float / 3` or `speed + 1`.
- `sum` and `avg` of doubles test only their result. PostgreSQL also fails if the squares overflow and the
  average does not, as for 1e200 and -1e200. Finding that would take a second aggregate for each row.
- Refusing `varchar(n)` columns would break most schemas of ORMs, so the schema stores the length.

## Statements that the generator cannot write

Three batches of new statements in the style of BI tools were each run once before any fix.

| Statements | Silent differences | Main kinds |
|--:|--:|---|
| 253 | 24 | JSON text, an alias that hid an outer column, rows of outer joins, views that followed their table, days across a clock change |
| 88 | 19 | Rows as text, the order of `jsonb`, `CREATE TABLE AS` rounding later inserts, `real` beside other numbers |
| 54 | 3 | Arrays of `jsonb`, a quotient's text through JSON |

JSON first used DuckDB's functions with regular expressions around them, to restore numbers and to find duplicate keys.
It is now read and built by Java functions on the text, as [numerics](postgres-numeric.md) are, which also made `jsonb` cheap to normalize.

Two differences were left:

- PostgreSQL adds `real` values in single precision, so 1,000 times 0.1 is 99.99905, and another row order gives another
  sum. DuckDB adds in double precision and has no user-defined aggregates. Reproducing the error needs a list of all rows,
  and a refusal would break a common dashboard query.
- `CREATE TABLE AS` does not copy the length of a `varchar(n)`, because the engine takes the new columns from DuckDB's result types.
  A later write of a longer value succeeds, and no value is changed.

## Regression

DuckDB and PostgreSQL accumulate covariances with different updates, so after cancellation `regr_intercept`
differed by a relative 1.2e-14. Replaying PostgreSQL's update over a list of all rows would take memory for
each row. The Java executor now uses that update itself.
