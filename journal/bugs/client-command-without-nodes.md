# A client command printed a stack trace for a local cluster without nodes

- Status: fixed
- Ids: none
- Rank: 3
- Found by: an independent tester (a model), testing backup, restore and upgrade

## Symptom

`backup list --dir D`, like any client command, ended with `ArrayIndexOutOfBoundsException` after `cluster up --nodes 0`.

## Cause

The client chose a node from an empty list.

## Fix

It fails with `UNAVAILABLE`, and says how to start a node.

## Failed attempts

None.

## Tests

`ApiClientTest.refusesAClusterWithoutNodes`.

## Cost

None.
