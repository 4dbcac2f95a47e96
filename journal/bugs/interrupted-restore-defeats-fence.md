# An interrupted restore defeats the fence, and hides later commits

- Ids: operator-2
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing the operator's tools

## Symptom

A restore was killed between its two PUTs, beside an idle old cluster. After a second restore both clusters committed, or the later commits of the old one were gone.

## Cause

The restore stored its pack before the fence. The next restore saw only the epoch of that pack, and neither observed nor fenced the live one.

## Fix

The order is now: fence, list again, pack, catalog. A fence counts as a missing pack, so a repetition chooses the same root. A sequencer refuses a catalog
with a fence, and looks for one again after it has stored its first pack, so either it or a racing restore stops. A restore that discards packs after a
gap fences the gap too.

A pack that an interrupted restore of an earlier release has left is not recognized. The old cluster's orphan scan deletes it.

## Failed attempts

None.

## Cost

After an interrupted restore, the old cluster cannot commit; the restore must be repeated. A takeover needs one more listing; not measured.

## Tests

`InterruptedRestoreTest` kills the restore after each write to the store, and has both races. Each of its three tests failed without the fix. The reproduction holds.
