# Changing the catalog's members online

## Problem

Growing from three members to five took a restore, and 100 s of outage. Two things fixed the list: the start-up guard must ask every member, and the root entry counted the witnesses.

## The members

| Option | Decision |
|---|---|
| Rolling restarts with a new list | No: an old config file, like an old disk, would count another majority |
| ZooKeeper's reconfiguration with its config files | No: they lie outside the history that the guard copies and retires |
| **Its reconfiguration, with the list stored in each history** | Chosen |

Until the first change, the options still decide, so that all members can move to other addresses. From then on, an address keeps its id for good, even after a failed addition. Otherwise two running processes could vote or witness under one id.

A new member first follows without a vote. Adding it unseen would be simpler, but one member could then never grow to two.

The guard takes the list of a running quorum. Without one it takes that of the most advanced history, asks those members, and repeats. A later change would have been acknowledged by a majority of that list, so one of them would have a more advanced history.
That fails if a majority of a former list is rolled back and the options name no newer member, so the command tells the operator to update them.

## The witnesses

Nodes never reread the root entry while the witnesses answer, so the old set has to refuse them. The sequencer swaps in a new incarnation that also names the previous witnesses. Whoever reveals such a root first sends it to a majority of those,
which drop the old incarnation. Every old majority then has one that refuses, and its reader returns to the catalog. A second swap omits the previous set.

The simulation replaces the witnesses by random sets, even disjoint ones, and checks every set that was ever named. It catches a version that skips the previous witnesses.

## A lost zone and a restart

With one of three members lost, a second that restarted waited for it. The survivor cannot rule out that the other two committed without it, and that the restarted disk has lost those writes.

| Option | Decision |
|---|---|
| A flag to trust the disk | No: it would be the operator's guess, and stay in a service definition |
| Remove a silent member automatically | No: after a partition, its return could not replace the loss of another |
| **A member that shuts down tells the survivors its position** | Chosen. It proves the disk intact without a clock, but does nothing for a crash |

The note is in memory, and holds only if its member has not run since. Every other way to start asks the holder for its status, or needs a quorum that includes a holder, so either event voids it.
The first design compared the holder's epoch, but a follower can return to the same epoch. It also let the holder wait for its election before it took the note, which a frozen holder could have done after the member's next start.

For a crash, removing the lost member beforehand is the safe way. That works with two of three.

## Measurements

Single runs with 15 processes on three cores, 23 queries and 8 commits a second. No request failed.

| Change | Longest gap between commits |
|---|--:|
| From three members to five and back, without the leader; each command took 5 to 7 s | 1.8 s |
| A lost zone with the sequencer | 3.5 s |
| A lost zone, then SIGTERM and a restart of another member | 6.8 s |
