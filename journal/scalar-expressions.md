# Scalar expressions in Java

## Problem

The Java executor must give DuckDB's value for every expression that it accepts. DuckDB's functions
have many special cases: infinities, years before 1, dozens of text formats, and error messages.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Special cases | Port them all, or throw and let DuckDB run the statement | Throw. Java covers the usual domain only, such as the years 1 to 9999 and ISO formats, and never words an error. |
| 128-bit values | Two longs per value everywhere, or longs until one overflows | Longs, and `BigInteger` for a batch with a larger value. `sum` and decimal products have wide types, but their values nearly always fit. |
| Strings | Dictionary codes, or shared `String` instances | Instances. One batch spans many small files, each with its own dictionary. A function of one string is memoized by value. |
| Time zones | Trust the JDK, ask DuckDB at run time, or verify at build time | Verify. A zone is used only if the JDK's transitions from 2000 to 2059 have a fingerprint that a test has compared with DuckDB. 593 zones pass. |
| Pruning through `::DATE`, `date_trunc`, `time_bucket` and zones | One inverse per function, or a binary search | The search, which needs only monotonicity. A zone is replaced by one day in either direction. |
| `ln`, `exp`, trigonometry | Java's `Math`, or DuckDB | DuckDB, because the last bit depends on the C library. |

These were chosen by reasoning; the alternatives were not timed.

## Wrong guesses

`ExpressionDifferentialTest` found four, in its first 12,000 expressions on 200 rows:

- `epoch` of a TIMESTAMPTZ rounds the milliseconds and the microseconds apart; that of a TIMESTAMP does not.
- The difference of two TIMESTAMPTZ values counts its days in whole milliseconds, so it can be `1 day -00:00:00.000001`.
- `greatest` and `least` of FLOAT, but not of DOUBLE, turn -0.0 into 0.0.
- A DECIMAL with a fraction is rounded correctly to DOUBLE. The first version added the rounded integer and fraction.
