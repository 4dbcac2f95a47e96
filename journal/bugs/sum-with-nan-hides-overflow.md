# A float sum that overflows before a NaN gives NaN

- Status: open
- Rank: 3
- Found by: the comparison with PostgreSQL, seed 45004

**Symptom.** On the PostgreSQL port, the sum of 1e308, 1e308 and NaN is NaN. PostgreSQL gives `22003` in that order of rows.

**Cause.** Not traced. Probably only the final sum is checked for an overflow. No fix was tried.

**Test.** `MissingErrorTest.refusesASumThatOverflowsBeforeANan` is expected to fail.
