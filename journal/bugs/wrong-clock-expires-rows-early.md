# One wrong clock expires rows early

- Ids: none
- Rank: 1
- Status: fixed
- Finder: a review of what the cutoff of a TTL depends on

## Symptom

A lone node's clock was a year ahead for one commit, and was then corrected. The next expiry deleted every row of a table with a TTL of one day.

## Cause

The cutoff derived from version time alone. That is a median, which one wrong clock can decide in a small cluster: a node that shares a machine with the catalog's leader or the store
outvotes the rest, and a lone node that lacks one of their times has only its own. Version times never decrease, so the error outlasted the correction.
The limit of twice the monotonic rate only slowed the deletion, and did not apply to a process's first expiry.

## Fix

The cutoff derives from the earlier of the version time and `ClusterClock.getEarliestTime`, the minimum of the clocks of the expiring node, its peers, the store and the catalog.
Rows expire more than a second early only if all of them are ahead. The rate limit now follows that minimum from the process's first step.

## Failed attempts

None.

## Cost

A clock that is behind delays expiry by its error. The node logs a warning from five minutes on.
If everything runs on one machine, there is [only one clock](only-clock-expires-rows-early.md).

## Tests

`TtlTest.expiresNothingEarlyAfterAClockWasAheadForOneCommit` and `TtlModelTest` fail with a cutoff from version time alone.
`ClusterClockTest.keepsEarliestTimeAtTheOnlyClockThatIsNotAhead` has the majorities of two nodes.
