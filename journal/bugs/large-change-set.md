# A change set above 64 MiB has no outcome, or stops the sequencer

- Ids: leads-12
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing untried leads

## Symptom

An import with 76 MB of metadata got `OUTCOME_UNKNOWN` through another node, and exhausted the heap of 1 GiB on the sequencer.

## Cause

Nothing limited a change set. The transport refused the request, which counted as an outage, and the sequencer holds several copies of it.

## Fix

The writer and the sequencer discard an attempt with `LIMIT_EXCEEDED` if its change set exceeds 60 MiB or 1/32 of their heap.

## Failed attempts

None.

## Cost

Such a commit must be split, even where a sequencer with a large heap could have taken it from its own node. The change set is measured
once it is built, so this limit does not bound the memory of an import before that.

## Tests

`CommitterTest.refusesChangeSetAboveRequestLimitAndLeavesKeyUnused` failed without the fix. The reproduction holds through either node.
