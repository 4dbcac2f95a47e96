# An old catalog disk revives a revoked token

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), reading the manual's caveats

## Symptom
After the only catalog member restarted on a copy of its disk, a token that had been revoked since read its dataset again. A catalog restore lost every token.

## Cause
Tokens existed only in the catalog. Nodes detect an old catalog by comparing it with the store, where a token left no trace.

## Fix
Tokens live in [a log in the object store](../access-log.md). The catalog only announces its last entry.

## Failed attempts
None.

## Cost
A change of a token waits for one PUT.

## Tests
`AccessLogTest.ignoresACatalogFromBeforeTheLastChanges`, `keepsTokensAndRevocationsInARestoredCatalog` and `importsTheTokensOfEarlierReleasesOnce`.
