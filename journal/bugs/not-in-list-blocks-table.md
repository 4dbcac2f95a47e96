# Deletes with long NOT IN lists block a table's queries and writes

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of stored rows

## Symptom

After ten deletes with `id NOT IN` and 50,000 ids each, `count(*)` had no answer in 120 s. Compaction had not applied
them after 200 s, so further such deletes got `OVERLOADED`.

## Cause

Each listed value is an operand with two ranges. `ColumnFilter.merge` intersected the operands one at a time with a
result that grew by one range each, which is quadratic. Every scan that lacked the compiled filter repeated that.

## Fix

The operands are intersected by halves.

## Failed attempts

None.

## Cost

None known.

## Tests

`ExclusionListTest.appliesDeleteWithLongNotInList` timed out without the fix. In the reproduction, with five lists,
`count(*)` now takes 2.5 s, and had no answer in 45 s before.
