# An idle warehouse keeps hashes of deleted keys beyond the erasure time

- Ids: none
- Rank: 3
- Status: open
- Finder: an independent tester (a model), testing SQL over HTTP and storage
- Known issue: The 32-bit hashes of recently written keys, or of values that a delete named, can stay in metadata beyond the stated erasure time, until up to 256 further commits have been made and their versions have expired.

## Symptom

Eight retention periods after a keyed table was dropped, the hash of its key was in six metadata packs. The key itself was gone.

## Cause

Each pack repeats the newest write summary until that has 256 versions or 8 KiB. An idle warehouse never reaches either,
and also keeps up to eight unreferenced packs.

## Fix

A summary needs a maximum age, and the unreferenced packs that repeated it must then be deleted. The second part needs the
maximum age for metadata that bug-deleted-value-stays-in-store.md also lacks.

## Failed attempts

None.

## Cost

None so far.

## Tests

`KeyHashErasureTest.erasesKeyHashOfDroppedTable` is expected to fail.
