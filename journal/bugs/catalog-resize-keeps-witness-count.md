# A catalog accepted another number of members, but kept its number of witnesses

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the operator's tools

## Symptom

The members restarted with a longer or shorter `members` list, and all became ready. After a change from three to five, the loss of two members stopped
commits and latest reads. From five to three, the loss of one did. From three to one, they stopped at once, and no node could start. No commit was lost.

## Cause

The root entry fixes the number of witnesses when they are enabled, and a data directory did not record its catalog's size. Only the host list's
instructions said that the size is fixed.

## Fix

A member that has joined records the member count in its data directory, and refuses to start with another. The error names the procedure that changes
the count, a catalog restore. The count is in a file's name, so a damaged file cannot keep a member out.

A directory of an earlier release records the count of its first start with this one. A catalog that was already resized needs a restore.

## Failed attempts

None.

## Cost

One empty file for each member. A resize needs a stop of all nodes, and loses issued tokens.

## Tests

`MemberCountTest.refusesAnotherMemberCountAndKeepsItsData`, which fails without the fix, and `acceptsCorrectedMemberCountIfItNeverJoined`.
