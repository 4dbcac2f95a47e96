# An idle warehouse keeps hashes of deleted keys beyond the erasure time

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing SQL over HTTP and storage

## Symptom

Eight retention periods after a keyed table was dropped, the hash of its key was in six metadata packs. The key itself was gone.

## Cause

Each pack repeats the newest write summary until that has 256 versions or 8 KiB. An idle warehouse never reaches either,
and also keeps up to eight unreferenced packs.

## Fix

The [maximum age of metadata](deleted-value-stays-in-store.md) covers it: a checkpoint commit ends the summary, and the packs that repeated it are retired.

## Failed attempts

None.

## Cost

That of the same fix.

## Tests

`KeyHashErasureTest.erasesKeyHashOfDroppedTable` failed without the fix. The reproduction holds.
