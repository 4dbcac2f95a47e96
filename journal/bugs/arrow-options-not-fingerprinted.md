# The fingerprint of an Arrow part omits its options

- Ids: transactions-14
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing transactions

## Symptom

The same key and Arrow bytes with `date_order` DMY and then MDY gave `replayed: true`, although the rows differ.

## Cause

`ArrowFileRows.updateFingerprint` hashes values, not the file, and so missed the options that `InputFile` adds for the other formats.

## Fix

It hashes options that are not the defaults.

## Failed attempts

None.

## Cost

A retry of an Arrow upload with options that was committed before the upgrade gets `IDEMPOTENCY_KEY_REUSED`.

## Tests

`ArrowFingerprintTest.coversInputOptions` failed without the fix. The reproduction holds.
