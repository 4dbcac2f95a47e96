# After a lost catalog response, a change of a tag is applied twice

- Ids: services-3
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the assumptions about ZooKeeper

## Symptom

One DELETE also removed the tag that another client had created after it, and the tag's version expired.

## Cause

`Retention.update` repeats a change after an unknown outcome. Deleting a tag, creating one and setting the period are not idempotent once another change intervenes.

## Fix

The record keeps the random ids of the last 64 changes, and a repetition that finds its id changes nothing. After more changes than that, it answers `UNAVAILABLE`.
At first it did so [without any lost response](concurrent-tag-changes-refused.md).

## Failed attempts

None.

## Cost

Up to 515 bytes in the record. A node of the previous release drops the ids when it writes it.

## Tests

`RetentionTest.appliesEachChangeOnceAfterALostResponse` failed without the fix. The reproduction holds.
