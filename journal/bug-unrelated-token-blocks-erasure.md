# Any reader can block the erasure of all datasets

- Ids: N22a
- Rank: 3
- Status: open
- Finder: an independent tester (a model), testing the known issues
- Known issue: Any token can renew a pin without limit, which keeps the deleted data of every dataset in the store until that token is revoked.

## Symptom

While a token renews a pin, or keeps reading an old version, the files of dropped tables stay in the store, also those that it cannot read.

## Cause

A pin retains a version of the whole warehouse. It needs no right, has no owner and no maximum age.

## Fix

Limit how long after its supersession a token without write on `*` can keep a version, by pins and by reads. That would end the long pins of
scoped tokens, which are documented, so it needs a new right. A limit of a few retention periods would also end ordinary jobs that read one version for
hours. The fix that keeps P8 is retention by dataset: a use retains only the datasets that its token can read. That changes the stored
retention ranges and the reachability of cleanup.

## Failed attempts

None.

## Cost

None.

## Tests

`SharedNamesTest.expiresAVersionThatOnlyAnUnrelatedTokenPins` is expected to fail.
