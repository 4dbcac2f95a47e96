# Compaction of long, compressible values is a crash loop

- Status: fixed
- Ids: maintenance-3
- Rank: 2
- Found by: an independent tester (a model), testing maintenance

## Symptom

Twelve tables each got two strings of 30 MiB. An idle node with 1 GiB of heap exited 20 s later, and again after each restart.

## Cause

Java decodes the inputs of a merge that DuckDB runs, but only merges in Java reserved heap. Neither did the scan that measures files of unknown decoded size. Both ran for many tables at once.

## Fix

A merge in DuckDB reserves three copies of a row group: 32 MiB, or more if an input's rows are long. One that exceeds the merges' eighth of the heap runs alone.
Measurements of strings reserve 96 MiB each from another eighth, so that they wait for no long rewrite.

## Failed attempts

None.

## Cost

With a 1 GiB heap, one large merge in DuckDB and one measurement run at a time; with 8 GiB, ten of each. Merges of up to 8 MiB wait for nothing. Throughput was not measured.

## Tests

`RewriteLimitsTest.rewritesLongValuesOfTwoTablesOneAtATime`. The bound on measurements has no test of its own.
