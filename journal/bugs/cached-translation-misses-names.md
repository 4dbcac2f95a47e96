# A cached translation does not depend on all names that it has looked up

- Status: fixed
- Ids: pgwire-3, pgwire-4, pgwire-5, review-4
- Rank: 1
- Found by: an independent tester (a model), testing the PostgreSQL port

## Symptom

- After a view stopped reading an inner view and that was dropped, a node kept refusing the outer view with `42P01`.
- A query that had run before its view existed ignored the reader's time zone from then on.
- A transaction that had read a view with an average did not conflict with the view's replacement, so a write skew committed.

## Cause

A node caches a translation with the fingerprints of the relations that it has looked up, and the executing node compares them.
That comparison passed on the error of a relation that was gone, and only `CONFLICT` causes a new translation. A name that did not exist got no fingerprint.
A transaction recorded only the translated SQL as its read, in which an expanded view no longer has a name.

## Fix

An absent name has a fingerprint of its own. A relation that is gone, invalid or unreadable gives `CONFLICT`, and the new translation reports the error if the query still reads it. A transaction looks up every such name in its own snapshot, also for a query that failed before a rollback to a savepoint.

## Failed attempts

None.

## Tests

`CachedViewQueryTest`.

## Cost

One more lookup for each relation of a transaction's queries, when it first writes. Not measured.
