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

No node can fix it while the previous release's clients work. Captured on a socket, their lookups and those of 0.1.0 are equal byte for byte, in Java and in Python. So both get the same response, and a committed state with a version makes 0.1.0 return. Without the version, the previous Python client reruns its function on the latest version, and the previous Java client fails. With another state, `find_outcome` would be wrong. An honest retry of those clients would then be told that its key committed other changes, which is more common than this bug, and invites a duplicate under a new key.

Once they are no longer supported, withhold the version from every lookup without a `User-Agent` of a current client. `RunKeyTest.makesUnmarkedClientSendItsRowsUnlessItComparesThem` asserts their lookup, and must change then.

## Failed attempts

None.

## Cost

Not measured.

## Tests

`RunKeyTest.withholdsVersionOfNewerClientsCommitFromUnmarkedClient` is expected to fail.
