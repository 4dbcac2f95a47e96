# `diff` paired tables by name, and `log` stopped at the first expired version

- Ids: transactions-12, transactions-20
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing transactions and DML

## Symptom
The diff of a renamed table listed all rows as added. A diff from a later to an earlier version failed across a widening. The log omitted a tagged commit once a later version had expired.

## Cause
`compareRows` paired by name, while the counts paired by id. Rows were cast to the types of the second version. `CommitLog` read only the last retained range.

## Fix
Rows and counts use one pairing, and the wider type of each column. The log continues in the earlier retained ranges.

## Failed attempts
None.

## Cost
A diff of rows lists the changed tables once more.

## Tests
`HistoryTest.comparesTheRowsOfARenamedTable` and `comparesALaterVersionWithAnEarlierOneAcrossAWidening`, and `ExpiredBaseTest.logListsATaggedCommitBeforeAnExpiredOne`, failed without the fixes. Both reproductions hold.
