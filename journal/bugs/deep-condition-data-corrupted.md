# A condition with 48 levels of AND and OR gets DATA_CORRUPTED

- Ids: storage-10, transactions-16
- Rank: 3
- Status: fixed
- Finder: independent testers (models), testing stored rows and transactions

## Symptom

A delete with 48 or more alternating levels got `DATA_CORRUPTED`. One with 47 committed, and a restore of its version
got the error.

## Cause

Each level is two nested protobuf messages, and the parser allows 100.

## Fix

`FilterSql.createCoveringPredicate` widens a filter below 46 levels. A deeper delete therefore runs as a query, and a
deeper read is recorded as a superset. The parser allows 110 messages, for the predicates of 47 levels that are already
stored.

## Failed attempts

None.

## Cost

A condition of 47 levels is no longer stored as a predicate.

## Tests

`StoredSizeTest.deletesByDeepCondition` failed without the fix from 47 levels on. Both reproductions hold.
