# Nodes far past their capacity answer or refuse only after many seconds

- Ids: overload-2, N14
- Rank: 2
- Status: open
- Finder: an independent tester (a model), testing overload
- Known issue: At several times its capacity, a node with few cores can leave requests without a response for 30 s instead of refusing them within 5 s.

## Symptom

At several times their capacity, one-core query nodes left requests without a response for up to 30 s. They recover when the load falls.

## Cause

Requests wait in the queue of the virtual thread scheduler, which admission cannot see. A refusal comes only after parsing and often after
forwarding. The entry node waits without a deadline for a replica that answers pings.

## Fix

Measure the delay of the scheduler, and refuse before the body is read while it is high. Let a replica acknowledge the admission of a page,
and give that a deadline. Both need tuning on idle cores.

## Failed attempts

None.

## Cost

None.

## Tests

`ForwardingTest.refusesAPageThatNoReplicaAdmits` is expected to fail. It shows the missing deadline; no test shows the queue of the
scheduler.
