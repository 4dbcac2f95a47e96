# MERGE misses its matches if ON names a source column such as current_date

- Ids: none
- Rank: 2
- Status: fixed
- Found by: an independent tester (a model), testing writes that read

## Symptom

If the source has a column `current_date`, `MERGE INTO t USING s ON t.day = current_date` inserts a second row instead of updating the row that the same join matches in a SELECT.

## Cause

`MergeExecutor.deriveFilter` compiled each operand of ON against the target's schema alone, where the keyword is today's date. The statement read the source's column, so the filter pruned the matching files.

## Fix

An operand yields no filter if it has such a keyword and the source has a column of that name.

## Failed attempts

None.

## Cost

Such an operand prunes no files.

## Tests

`StatementSyntaxTest.mergesOnASourceColumnThatIsNamedLikeAKeyword` failed without the fix.
