# A busy node takes the catalog for frozen

- Status: fixed
- Finder: an independent tester (a model), with `lockstep chaos --seed 2101` on four saturated cores

## Symptom

Without any fault of the catalog, the sequencer's term ended every 10 to 30 s with `no response for 1500 ms`. Commits had no outcome for minutes. [Bounding the recoveries](recoveries-end-each-term.md) did not stop it.

## Cause

The catalog's threads waited 0.1 ms for a core, and a sync of its disk took 7 ms. In 2 of 42 thread dumps of the nodes, the socket thread of ZooKeeper's client was blocked on the monitor that every request takes to wake it.
Requests came from virtual threads, so this is the [convoy](lock-convoys.md) again: the monitor's next waiter first passes through the run queue, which takes seconds on such a node.

## Fix

One platform thread makes all calls of the client. The read barrier, which the client's event thread enters, has a `BargingLock`, and a request reads the current connection without a monitor.

| Single runs of about 3.5 minutes, on a shared machine | Terms that ended with that timeout |
|---|--:|
| Before | 7 |
| A pause of the node counts as at most 150 ms of silence. This was the first guess, and was dropped | 6 |
| The platform thread alone | 0 |

In the last run four terms still ended, two of them because standbys found the saturated sequencer unreachable.

## Test

No small test shows it. One that occupied all carriers beside 100 readers passed without the fix, because a waiter must be at the monitor in that instant.
