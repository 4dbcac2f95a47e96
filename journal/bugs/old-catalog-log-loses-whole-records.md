# A catalog member does not notice that a log of an earlier release has lost whole records

- Ids: history-3, operator-3
- Rank: 2
- Status: fixed
- Finder: the developer (a model) of [the fix for new logs](catalog-log-loses-whole-records.md), from the code

## Symptom

A member of an earlier release lost the last records of an older log, and its first start with this release was a restart of all members.
The effects were those of [any gap](catalog-serves-history-with-gap.md).

## Cause

Earlier releases did not record where an epoch ended. A log that ends between two records is also what ZooKeeper's own truncation leaves,
and an epoch without a log is what an election without writes leaves. So no exact check of one such disk is possible.

## Fix

While any disk has not completed a start with this release, each member in a full restart downloads all histories. `HistoryComparison`
replays them up to the last zxid of the least advanced one, and of five also up to that of the next. A member whose tree differs from
one that a majority shares counts as an empty disk. The majority remains, so no result of the comparison prevents a start.
[Without such a majority](old-catalog-log-without-majority.md) nothing changes.

ZooKeeper's own digest is disabled, so the logs have none. A check for jumps in znode versions was not built: a damaged member that has
once been the leader puts such a jump into the logs of all members, and none of them would start after the upgrade.

## Failed attempts

None.

## Cost

In that one restart, each member needs disk space for a copy of the other histories, and replays each once or twice; not measured.
A member's status has one more byte, which earlier releases ignore.

## Tests

Five cases of `OldHistoryTest` failed without the fix. Three others check that the most advanced of intact histories is kept. The class
replaces a test that expected a refusal from one disk alone. `replacesAHistoryWithoutTheLogOfOneEpoch` has the damage of that test, and
failed with the comparison disabled.

On real clusters of `a850cde` and `989b95bc`, a follower's older log was cut before the record of a token's revocation. After the upgrade
all three members found that history, and the token stayed revoked. Without the cut, none found a difference.
