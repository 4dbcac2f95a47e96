# The first sequencer after a full stop cannot tell an up-to-date copy from its store

- Ids: none
- Rank: 1
- Status: open
- Finder: an independent tester (a model), testing the fixes of the store's identity
- Known issue: If the first node after a full stop has the endpoint of an up-to-date backup, commits go to that backup and nodes with the original endpoint refuse to serve, until the prefix is copied back.

## Symptom

All nodes were stopped, and the prefix was copied to a backup. The first node to start had the backup's endpoint, and acknowledged a commit.
A node with the original endpoint then never became ready, because the root's pack was missing. Copying the new objects back restored the commit.

## Cause

The copy has the same location, id and packs, and no running sequencer exists to compare with. This is also exactly how a warehouse is moved
to another store. The commits are intact in the copy, until it is overwritten.

## Fix

The catalog would have to record the store's endpoints, and an operator would have to confirm each change of them. That breaks deployments
that change a URL today, so it was not attempted.

## Failed attempts

None.

## Cost

None.

## Tests

`WarehouseIdentityTest.storesNoCommitOnlyInCurrentCopyAfterFullStop` is expected to fail.
