# Estimates of heap refused loads that need little

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the memory of loads

## Symptom

On a 1 GiB heap, two inputs that 989b95bc loaded got `LIMIT_EXCEEDED`: 100 short Arrow rows of 120 columns with a dictionary of 3.6 MB each,
and a quoted CSV value of 14 Mi commas.

## Cause

The [estimate](memory-outside-budget.md) took the size of a small dictionary for its longest value, and each delimiter for a field's object.

## Fix

A batch counts the dictionary entries that it uses. An empty CSV field counts nothing. One [overestimate remains](long-values-of-many-columns-refused.md).

## Failed attempts

None.

## Cost

One pass over the indexes of each dictionary column; not measured.

## Tests

`InputMemoryTest.loadsShortValuesOfManyLargeDictionaries` and `loadsALongCsvValueOfDelimiters` failed without the fix.
