# A 0.2.0 node that was paused during the upgrade kept new nodes from starting

- Status: fixed
- Ids: backup-5
- Rank: 2
- Found by: an independent tester (a model), testing backup, restore and upgrade

## Symptom

The old node resumed after the conversion and registered again. It issued tokens that no new node accepted, took duties, and made each restarting node exit.

## Cause

Release 0.2.0 checks the format only at its start. A new node refused any registered old one, even after the conversion.

## Fix

The first new node renews the catalog's id before the conversion, once. A node of 0.2.0 compares that id whenever its session changes, and exits. After the conversion, an old node no longer prevents a start or a new feature, and gets no duty.

In a warehouse that release 0.3.0 has converted, a node that is still running must be stopped by hand.

## Failed attempts

None.

## Tests

`MembershipTest.ignoresANodeOfAnEarlierFormat`, `NodeStartTest.renewsTheCatalogIdOnceBeforeTheConversion` and `refusesToStartBesideANodeOfAnotherFormatOnlyBeforeTheConversion`.

## Cost

Three catalog reads at each start.
