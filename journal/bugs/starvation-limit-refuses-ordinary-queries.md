# The starvation limit refuses queries that the node can serve

- Status: fixed
- Ids: none; a regression of 08c3d555, in no release
- Rank: 2
- Found by: an independent tester (a model), testing the fixes of outages

## Symptom

A node with a fifth of a core, four uploads and two paused streams refused 100 of 100 point queries. With 32 visible processors on one whole core and 24 clients of a GROUP BY, it refused 12. `eabe2c1b` answered all.

## Cause

[`StarvationLimit`](started-queries-fill-heap.md) fell to one on little CPU time alone, even if queries were not the load, and it counted streams that waited for their clients. Many carriers on a whole core also counted as starvation.

## Fix

- The limit applies only after another rule has refused a query, so it cannot cause the first refusal. It rises again once a quarter of the queries start.
- It counts only the queries that started in the current period of 2 s.
- A process that gets half a core is not starved.

The first load then got no 429. The second got none in three runs and one in a fourth, whose rule was not identified.

## Failed attempts

None.

## Cost

The limit applies later, so [more queries accumulate first](started-queries-fill-heap.md#what-remains). A starved node whose refusals have begun still refuses more than it must, and a new long query can then block others for 2 s.

## Tests

`QueryQueueTest.limitsNoQueryOfAStarvedNodeThatRefusesNone`, `startsQueriesBesideOldStreamsWhileStarvedAndOverloaded`, `liftsTheLimitOfAStarvedNodeOnceItStartsAQuarterOfItsQueries` and `findsNoStarvationOnAWholeCoreWithManyCarriers`.
`startsFewQueriesWhileStarvedThoughACarrierIsIdle` expected the limit without any refusal, which was this bug. It now records a refusal first.
