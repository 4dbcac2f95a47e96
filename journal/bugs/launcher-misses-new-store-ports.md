# `cluster up` on other ports could leave the former store endpoints recorded

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of the store's identity

## Symptom

`cluster up --base-port` failed after two minutes, with nodes that waited for `catalog set-store-endpoints`. It needed a directory that was copied
without `config/`, or a return to the former ports after a start with `--nodes 0`. No release had this bug.

## Cause

The launcher compares the store's ports with the first node's config file. It took a missing file for a new cluster, and recorded ports without rewriting that file.

## Fix

The store's data directory tells a reopened cluster from a new one, and the launcher records endpoints only when it is about to start nodes.

## Failed attempts

None.

## Cost

None.

## Tests

`StoreMoveTest.reopensLocalClusterOnOtherPortsWithoutItsConfigFiles` and `reopensLocalClusterOnFormerPortsAfterStartWithoutNodes`, which fail without the fix.
