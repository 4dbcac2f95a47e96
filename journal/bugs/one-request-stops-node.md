# One request of a reader stopped a node

- Ids: containment-3
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing rights and containment

## Symptom
A node with a 1 GiB heap exited with `OutOfMemoryError` after a diff of 100,000 rows of 4 KB, a 5 MB parameter used 300 times, a 1 MB
view named 900 times, or 8,494 prepared statements of 61 KB in one session.

## Cause
Each path built its result or its SQL without a reservation. Each prepared statement had its own lease, and a lease of up to 64 KiB is never refused.

## Fix
- A diff reserves each row before it keeps it, and has the limit of a JSON result.
- The binder counts the text that views and repeated parameters add, reserves it, and refuses more than `MAX_EXPANSION_LENGTH`. The plan cache
  leaves such statements to the binder.
- A session's statements and portals share one lease.

## Failed attempts
None.

## Cost
A diff encodes each row twice. A statement whose views and repeated parameters add more than 16 Mi characters is now refused, also on a larger heap.

## Tests
`ExpandingRequestTest` and `NamedObjectsTest` failed without the fixes. The reproduction holds.
