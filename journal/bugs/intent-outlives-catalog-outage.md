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

None is possible while the catalog accepts no write:

1. A roll-forward is a swap of the root pointer, and a discard removes or marks the intent. Both are catalog writes.
2. A discard that is stored elsewhere is not safe. A node that reaches no quorum cannot tell a catalog that is down from one that only it
   is cut off from. In the second case the writer and a sequencer may still reach it, renew the attempt and commit it. The node sees the same in both
   cases, so if it discards in the first, it discards a commit in the second. For the same reason it cannot report a commit.
3. If every swap had to consult that other place, the place would be the catalog, and its outage would have the same effect.

The open intent has no effect meanwhile: no request about its key is answered. The next sequencer resolves it before it answers any request.
Until then, `GET /v1/intents` lists it, because that reads the catalog directly.

## Failed attempts

None.

## Cost

None.

## Tests

`FailoverTest.resolvesIntentWithin30SecondsDuringCatalogOutage` is expected to fail. `answersNoRequestAboutOverdueIntentDuringCatalogOutage`
and `resolvesIntentBeforeFirstRequestAfterCatalogOutage` check what does hold.
