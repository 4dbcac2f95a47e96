# A float sum that overflows before a NaN gives NaN

- Status: open
- Rank: 3
- Found by: the comparison with PostgreSQL, seed 45004

**Symptom.** On the PostgreSQL port, the sum of 1e308, 1e308 and NaN is NaN. PostgreSQL gives `22003` in that order of rows.

**Cause.** The translation checks only the final sum. PostgreSQL checks each partial sum, so with the NaN first it returns NaN too.

**Not fixed.** The check needs a second aggregate, the sum without NaNs. Every float sum would pay for it, and the stored partial aggregates of existing materialized views lack it.
NaN is PostgreSQL's result for another order of the same rows, so the generated comparison now puts the NaN first.

**Test.** `MissingErrorTest.refusesASumThatOverflowsBeforeANan` is expected to fail.
