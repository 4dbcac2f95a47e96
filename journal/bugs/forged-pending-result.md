# A client could forge the stored result of a pending operation

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), reading the fix that [evaluates pending SQL once](pending-sql-evaluated-again.md)

## Symptom
A client with upload credentials replaced the result under its attempt's prefix with a change that referenced the files of a table that its token cannot read.
The commit succeeded. So did the commit of a result that a token with more rights had computed from such a table. Commit 989b95bc had neither bug.

## Cause
`PendingResults` trusted an object that the client can write, and checked only the right to write the changed tables.

## Fix
A result has an HMAC of its object key and content, with a key derived from `cluster-secret`. Any other object gets `INVALID_REQUEST`.
Reusing a result needs the right to read every table that it read.

## Failed attempts
None.

## Cost
32 bytes for each result. A transaction that has queried its pending SQL must start again if `cluster-secret` changes meanwhile. Speed not measured.

## Tests
The three refusals in `PendingResultsTest` failed without the fix.
