# Comparing the PostgreSQL port with PostgreSQL

The port gave other values than PostgreSQL for ordinary SQL. A list of examples would have fixed only
those examples, so the test had to find differences that nobody had thought of.

## Decisions

- **Signatures come from `pg_proc`, `pg_operator` and `pg_cast`.** A list of our own would contain
  what the translator already handles. Written cases cover syntax, names and DML.
- **The client is libpq without a driver.** A driver converts parameters and results, and hides errors
  in both. PostgreSQL itself encodes the binary parameters and decodes Lockstep's binary results.
- **The server is PostgreSQL 15,** although the port reports 14, because 14 has no `MERGE`.
- **A result where PostgreSQL reports a data error is a failure.** `id = '1.6'` was of that kind.
- **Unfixed differences are listed by pattern,** so that the test can gate all other changes.

| State | Distinct failing cases, of about 9,000 |
|---|---|
| Before the translator | 5,695, most of them column names |
| First translator and function rules | 265 |
| After fixes, and without casts to object identifiers | 17, all in `known-differences.txt` |

The generator changed between these runs. Written cases found the worst faults: DuckDB drops the
scale when it unifies `DECIMAL(38,2)` with `0.001`, and a recursive query keeps its first row's scale.

## Wrong guesses

- That every `numeric` result of PostgreSQL has double precision. Its `stddev` keeps as few as ten
  digits, so there Lockstep was the more exact one.
- That casts to `regclass` can be compared. Object identifiers differ between any two servers.

## Hexadecimal strings over HTTP

DuckDB reads `'\xdeadbeef'` as one byte and six letters. Rewriting every such literal would corrupt
text columns, and rewriting only explicit casts would make `WHERE b = '\x...'` miss the stored row.
A custom cast needs DuckDB's C API. So the binder replaces such strings with parameters and asks
DuckDB for their types. One probe for all of them failed, because an untyped parameter leaves later
ones untyped too; those are now probed one at a time.
