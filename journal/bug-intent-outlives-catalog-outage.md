# An intent stays open as long as a catalog outage lasts

- Ids: N26
- Rank: 2
- Status: open
- Finder: an independent tester (a model), testing the commit protocol under faults
- Known issue: While the catalog has no quorum, or no sequencer node runs, a dead writer's intent stays open beyond 30 s; it is resolved before the first request afterwards.

## Symptom

Four of 10,815 intents in recorded histories outlived 30 s because the catalog had no quorum.

## Cause

An intent is a catalog entry, and only a sequencer, which the catalog elects, resolves it.

## Fix

None is possible while the catalog accepts no write: a decision that is stored elsewhere could contradict a swap whose result is unknown.
No commit or lookup succeeds meanwhile, and the next sequencer resolves the intent before it answers any request.

## Failed attempts

None.

## Cost

None.

## Tests

`FailoverTest.resolvesIntentWithin30SecondsDuringCatalogOutage` is expected to fail. `resolvesIntentBeforeFirstRequestAfterCatalogOutage`
checks what does hold.
