# A node with a duplicate name removed the running node from the cluster

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the operator's tools

## Symptom

A second process started with the `name` of a running node. That node left `/v1/nodes` and failed `/ready`, also after the duplicate had stopped.
Its commits, latest reads and tagged reads stayed right, and `verify` passed. A node outside the view has no share of maintenance.

## Cause

A node takes over the catalog entry of its name, which may be that of its previous process. The displaced node registered again only with a new catalog session.

## Fix

A starting node waits while the registered node of its name answers at another address. That cannot detect a paused node, one of the previous release, or two that start together,
so a node that is missing from the view also registers again once its entry is gone. It never takes the entry back from a running duplicate.

## Failed attempts

The first check was a ping, which any node answers. After a kill, a node that advertised another host name pinged itself, and two nodes that had swapped ports pinged each other.
They waited about 5 s more, until the old catalog session expired. The peer now returns its member entry, which must equal the registered one.

## Cost

One catalog read at the start, and up to 5 s if the previous process had another address and is silent. A node outside the view reads its entry every 4 s.

## Tests

`DuplicateNameTest.delaysStartUntilTheNodeWithTheSameNameHasStopped` and `MembershipTest.registersAgainOnlyAfterANodeWithItsNameHasLeft` failed without the fix.
`MembershipTest.refusesANameOnlyWhileItsRegisteredNodeAnswers` failed with the ping.
With real processes, the first node stays ready, or returns after the duplicate has stopped if it was paused at the duplicate's start.
