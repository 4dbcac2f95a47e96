# Approximate quantiles are far from any true one

- Status: fixed
- Rank: 1
- Found by: an independent tester (a model), reading DuckDB's later fixes

## Symptom

The 99th percentile of temperatures from -22 to -19 was 0 with `approx_quantile`. `reservoir_quantile` of sorted rows was far too low.

## Cause

DuckDB's t-digest starts its maximum at the least positive double, and interpolates its last ranks towards it. The fix is on its main branch only (`c388a520100`).

In 2.0.0, a reservoir kept the first rows. 2.0.1 samples them all, but still merges two reservoirs as if each had seen equally many. On four threads it gave 762,000 for a median near 75,000.

## Fix

`ApproximateQuantiles` limits the estimate to `max` of the same rows. That is exact at the last rank, and within the last centroid otherwise. An expression of `PIVOT` can have only one aggregate, so there the quantile is exact.

A reservoir's sample comes from `min_by(x, random(), n)`, which merges without bias. The original function then reads that list, so its types and errors stay, and so does its exact result for up to `n` rows. The same query gave 74,048.

Exact quantiles everywhere were rejected without a trial: they keep every value, which is what these functions are chosen to avoid.

## Tests

`ApproximateQuantilesTest`.

## Stored results

`approx_quantile` of only negative values, or of dates before 1970, was too high at its upper ranks. `reservoir_quantile` of more rows than its sample could be far off. Compute stored results again.
