# A store disk of another cluster overwrote all replicas

- Ids: operator-12
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing the operator's tools

## Symptom
A member started on a directory from another three-member store. It became ready, and the next catch-up of the others
replaced their objects with its own.

## Cause
A directory recorded only its position in the member list. Ballots start from the wall clock, so the store that wrote a key later won.

## Fix
`StoreIdentity` keeps a random id for each shard, and a replica compares it before it copies anything from a peer. The first
replica generates the id. An empty replica first checks that its peers agree with each other.

Every existing directory has no id, and a foreign one is as likely among those. Two such directories are compared by content:
a common version id proves a common history, and without one, different first versions of a key prove two. Two warehouses under one prefix always differ
on `warehouse-id`. An empty member missed this comparison; see `empty-member-merges-two-stores.md`.

## Failed attempts
Two designs were rejected before they were built. Content alone would refuse a valid old disk whose keys have all been
rewritten. An id chosen through the replication protocol leaves a losing proposal on one disk, which looks foreign after a restart.

## Cost
While a foreign directory is running, a neighbor that restarts stays out too, as it does while that member is down. A clone of the same
store's disk has the same id, and is not detected.

## Tests
`ForeignDiskTest.neitherVotesNorIsCopied` failed without the fix. The reproduction holds.
