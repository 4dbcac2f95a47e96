# A literal that killed one node was repeated on a second one

- Ids: N17
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing the known issues

## Symptom

After a replica died during a page, another node ran it if any page of that shape had succeeded. A hedge followed the same rule.

## Cause

A shape ignores literals and parameters, although one of them, such as a length, can be what exhausts a node.

## Fix

A repetition after a lost connection, and a hedge to another node, need a success of the same text with the same parameters
(`ShapeHistory.computeIdentity`). Latencies are still kept by shape.

A replica that only stays silent counts as paused, and its page moves on as before: refusing it would turn each pause into errors.

## Failed attempts

None.

## Cost

A page with new literals that is in flight when its replica dies gets `UNAVAILABLE` instead of a late answer. Its hedge is refused, so it
waits for a paused replica until that is suspected. In one run of 12 clients with random literals on four nodes, a pause raised the longest
query from 0.06 s to 0.34 s without errors, and a kill gave one `UNAVAILABLE` in 1,857 queries, where the previous release gave none.

## Tests

`ForwardingTest.doesNotRepeatANewLiteralOfAKnownShapeWhoseNodeDied` failed without the fix. There is no reproduction on real processes.
