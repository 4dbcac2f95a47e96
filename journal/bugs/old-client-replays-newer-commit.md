# A 0.1.0 client takes a newer client's commit for its own replay

- Ids: N2
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of the clients

## Symptom

A newer client committed a key. A 0.1.0 client then ran that key with other rows, and returned `replayed=true`. The table had only the first rows.

## Cause

A 0.1.0 client returns as soon as its lookup has a version. The clients of the next release send the same lookup, and need that version. The node told them apart only by the client that committed the key.

## Fix

Clients now declare a protocol version. `OutdatedClients` refuses a lookup of a committed `key#N` that declares none and has the headers of a 0.1.0 client.
The error names the committed version. A 0.1.0 client that gets `IDEMPOTENCY_KEY_REUSED` from its commit repeats the lookup, so commits need no special case any more.

The lookups of `989b95bc` are equal to those of 0.1.0 byte for byte, so its clients get that error too, also for an honest retry. Those of `1439f83f` have their own `User-Agent`.

## Failed attempts

None was built. Requiring the header would break curl and the clients of `1439f83f`, so a check of the other headers remains.
A proxy that adds or replaces `User-Agent` defeats it, which is why the upgrade steps also require new clients.

## Cost

Not measured. The check no longer reads the outcome a second time.

## Tests

`RunKeyTest.refusesLookupOfCommittedRunOnlyToOutdatedClients`, which replaces the expected failure. `bin/test-upgrade --all` runs the released clients.
