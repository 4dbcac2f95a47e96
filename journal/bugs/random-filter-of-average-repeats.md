# `avg(x) FILTER (WHERE random() < p)` mixes two samples

- Status: fixed
- Rank: 2
- Found by: an independent tester (a model), testing SQL on both ports

**Symptom.** On the PostgreSQL port, the sampled average of a column that is always 10 was 10.03.

**Cause.** An exact average is a sum and a count, and each had its own copy of the filter. [The check for repeated random operands](postgres-volatile-operand-repeated.md) read only the arguments.

**Fix.** Any aggregate whose translation repeats a random filter is refused, except those of floats, whose copies only check the range.

**Cost.** Compute the condition in a subquery.

**Test.** Its row in `testing/postgresql/refusals.md`.
