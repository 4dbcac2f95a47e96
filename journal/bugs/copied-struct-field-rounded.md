# A copied field of a struct is rounded if another field is computed

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of SQL answers

## Symptom

`INSERT INTO t (n) SELECT p.x FROM (SELECT {'x': v, 'y': id + 1} AS p FROM s)` rounds a `v` of 7.5 for an integer column. Without `y`, it gets `INVALID_DATA`.

## Cause

`ColumnTracer` keeps one flag for each column, and set it if any token of the expression computed something. So one computed field marked the whole struct.
The same held for lists and rows, a subscript, the condition of a `CASE` or `if`, and the `WHERE` of a scalar subquery.

## Fix

`ValueParts` splits an expression into the parts from which its value can come. A struct, map, row or list counts as computed only if all its elements are,
so a value of unknown origin must fit exactly. Conditions and subscripts do not count, and a subquery counts by its selected column.

## Failed attempts

None.

## Cost

A computed field beside a copied one is now refused too if it does not fit; `round()` or a cast stores it.

## Tests

All 10 cases of `CopiedValueTest.refusesACopiedValueBesideAComputationThatItDoesNotComeFrom` failed without the fix.
