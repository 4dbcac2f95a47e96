# A 0.1.0 client takes a newer client's commit for its own replay

- Ids: N2
- Rank: 2
- Status: open
- Finder: an independent tester (a model), testing the fixes of the clients
- Known issue: A 0.1.0 Java or Python client that runs a transaction under a key that a newer client has committed reports a replay, even if its rows differ and are not written.

## Symptom

A newer client committed a key. A 0.1.0 client then ran that key with other rows, and returned `replayed=true`. The table had only the first rows.

## Cause

A 0.1.0 client returns as soon as its lookup has a version. The clients of the next release send the same lookup, and need that version. `UncheckedReplays` tells them apart only by the client that committed the key.

## Fix

Withhold the version from every lookup without a `User-Agent` of a current client. That breaks the honest retries of the previous release's clients, so it has to wait until they are no longer supported. `RunKeyTest.makesUnmarkedClientSendItsRowsUnlessItComparesThem` asserts their lookup, and must change then.

## Failed attempts

None.

## Cost

Not measured.

## Tests

`RunKeyTest.withholdsVersionOfNewerClientsCommitFromUnmarkedClient` is expected to fail.
