# A rewrite after hundreds of added columns does not finish

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of stored rows

## Symptom

A table of 1.7 million rows and 3 columns gained 900 columns. Its rewrite was still running after 500 s, so its deleted
rows stayed in the store. A rewrite is cancelled after 30 minutes.

## Cause

DuckDB reads the inputs once for each output. Each added column raised both the number of outputs, here to 203, and the
bytes of a pass, because the scan sent its NULLs too.

## Fix

`RewriteInputs` scans the files that lack most columns without those, and adds the NULLs in SQL.

## Failed attempts

None.

## Cost

None known. The same rewrite took 161 s on a busy machine.

## Tests

`RewriteLimitsTest.scansNoColumnsThatNarrowInputsLack` failed without the fix.
