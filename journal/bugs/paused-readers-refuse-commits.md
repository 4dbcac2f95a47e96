# Paused readers make a node refuse ordinary commits

- Status: fixed
- Ids: retest-outages-5
- Rank: 3
- Found by: an independent tester (a model), testing the fixes of outages

**Symptom.** While 65 PostgreSQL sessions paused on forwarded results, a node with a heap of 1 GiB refused JSON commits of 10,000 rows and a query of 200 KB.

**Cause.** The [window of a forwarded result](paused-readers-exhaust-heap.md) is a small lease, so windows could fill the quarter of the heap that ordinary requests use.

**Fix.** A window is refused once small leases would exceed 7/32 of the heap, which leaves 1/32 to other requests. A limit of 5/32 admitted only 26 paused sessions. Counting windows as large leases would only have moved the refusals to large requests and loads.

**Tests.** `AbandonedRequestTest.refusesLargeForwardedResultsBeforeTheBudgetIsFull` and `MemoryBudgetTest.windowsLeaveRoomForOtherRequests`.

**Cost.** A node has at most 89 large forwarded results open per GiB of heap instead of about 100, and fewer on the PostgreSQL port, whose buffers also count: the tester's case admits 51 sessions instead of 65.
