# Joins compare all pairs of rows since the optimizer was reduced

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of SQL answers

## Symptom

On two tables of 150,000 rows, each of these took at most 1.3 s before the passes were reduced, and then exceeded a timeout of 6 s.

1. `random()` in a WHERE, in a statement with a comma join or a correlated subquery.
2. `ON (a.k = b.k AND x) OR (a.k = b.k AND y)`, if half of the keys are NULL.
3. `ON a = b OR (a IS NULL AND b IS NULL)`, if the keys have a literal, as `date_trunc('minute', ts)` has, or the names differ in case.

## Cause

1. The statement ran without `filter_pushdown`, which also turns a filtered cross product into a join.
2. `ImpliedJoinKeys` always added `IS NOT DISTINCT FROM`, which pairs all NULL keys.
3. A template has a placeholder of its own for each literal, so the two spellings of a key differed. Names were compared with their case.

## Fix

1. `RandomFilters` makes each random operand of a WHERE, HAVING or QUALIFY the key of a mark join, which no pass moves. Only a random ON condition still turns the optimizer off.
2. The added comparison is `=` if every branch has `=`.
3. A statement keeps its literals if placeholders would hide a key, and names are normalized.

## Failed attempts

None.

## Cost

A random filter costs a probe of a one-row hash table. A statement of the third kind is parsed for each set of literals. Neither was measured.
If the first statement of a shape has different literals in the two places, later ones with equal literals share its template, and get no key.

## Tests

Eight cases of `JoinPlanTest` failed without the fix. `DuckDbDefectsTest.evaluatesARandomFilterForEachRowOfItsInput` still checks that a filter stays in place.
