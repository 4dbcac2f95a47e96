# An UPDATE or DELETE with a join was refused for a name in its subquery

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the fix of [two tables of one name](duplicate-table-name.md)

## Symptom

An `UPDATE prod.orders ... FROM prod.customers` was refused as ambiguous if a subquery on `orders.customer` read `count(*) AS orders` from `staging.orders`. So was `DELETE ... USING`. 989b95bc and DuckDB run both.

## Cause

Beside any FROM list, the generated SQL named the target with its dataset. That renames the target if any table of the statement has its name, and `TableRenamer` refuses a renamed qualifier that an inner column could capture.

## Fix

The generated SQL has the dataset only if the FROM list contains the target's name. Otherwise, no other item of that scope can have the name.

## Failed attempts

None.

## Cost

None. If the FROM list also contains the name, such a statement [still needs an alias](column-named-like-table.md).

## Tests

Both cases of `ColumnNamedLikeTableTest.changesAJoinedTargetWhoseNameOnlyASubqueryRepeats` failed without the fix.
