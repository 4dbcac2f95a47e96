# `now()` changes within a PostgreSQL transaction

- Ids: postgres-1, transactions-2
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing the PostgreSQL port, and transactions

## Symptom

An upsert with `now()`, followed by a delete of the rows before `now()`, emptied the table.

## Cause

Each statement read the clock. A transaction had no start time.

## Fix

`TransactionBlock` reads the clock when it begins. The value reaches the engine with each write and query, also a forwarded one, so it applies in views
and stays out of cached translations and fingerprints. `statement_timestamp()` becomes a literal in an explicit transaction, and is refused in a view.

## Failed attempts

None.

## Cost

`ForwardedQuery` has a new optional field. During a rolling upgrade, a node of an earlier release ignores it and uses its own clock for that query.

## Tests

`TransactionStateTest.keepsOneClockValueInQueriesViewsAndWrites`, `advancesOnlyTheStatementTimestamp` and `RoutedStatementTest.forwardsTheClockValueOfATransaction` failed without the fix. Both reproductions hold. See also `transactions.sql` of the differential test.
