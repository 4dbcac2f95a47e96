# A removed catalog member could not be added again

- Ids: none
- Rank: 3
- Status: fixed
- Finder: the chaos fault `catalog-member-change`

## Symptom

`catalog-members --add` timed out for an address that had been removed. Its log repeated "Failed to authenticate using SASL".

## Cause

An address keeps its id, which may be lower than the leader's. ZooKeeper opens election connections from the higher id, and skips the authentication if the target is not a member. The tests had added only new addresses, which get the highest id.

## Fix

`EmbeddedPeer` gives that one caller a list in which it finds every id.

## Failed attempts

An override of `getVotingView`, which ZooKeeper 3.9.6 no longer calls there.

## Cost

The fix depends on the name of a private method of ZooKeeper. The test fails if that changes.

## Tests

`MemberChangeTest.addsARemovedMemberWithTheLowestIdAgain` failed without the fix.
