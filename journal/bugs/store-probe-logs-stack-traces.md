# Each write probe of the store printed a stack trace about a truncated pack

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the core under faults

## Symptom

While the store was slow or paused, four nodes printed 652 uncaught exceptions, outside logfmt: `object data/.../0.pack is truncated or is not a pack`.
No object was damaged.

## Cause

`StoreProbe` wrote zeros under the name of a data pack, and `FilePushingStore` parses every data pack that its node stores.

## Fix

The probe has another name under the same prefix, which the orphan scan also deletes.

## Failed attempts

None.

## Cost

None.

## Tests

`StoreProbeTest.writesStagedObjectThatIsNoDataPack`, which fails without the fix.
