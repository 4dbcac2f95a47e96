# A few concurrent uploads froze a node, and many stopped it

- Ids: containment-9
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing containment: rights, crashes and hangs

## Symptom

Six CSV uploads left `/health` of a one-core node without a response for up to 42 s. On 32 cores, 24 uploads exhausted a 1 GiB heap.

## Cause

Staging runs on the request's virtual thread and never yields. Nothing bounded the loads that stage at once, so they took every carrier
thread, and a row group of heap each.

## Fix

`ThrottledSource`: a load above 4 MiB needs a permit. There is one per 256 MiB of heap, at least two, and fewer than carrier threads. A load
waits up to 60 s, and then gets `OVERLOADED`. [`LoadQueue`](memory-outside-budget.md) has since replaced the permits.

## Failed attempts

None.

## Cost

Large loads beyond the permits wait, also behind one that takes hours. Throughput was not measured.

## Tests

`LargeLoadTest.boundsTheLargeLoadsThatStageAtOnceAndLetsSmallOnesPass` failed without the fix. The reproduction holds. On 32 cores with a 1
GiB heap, 24 concurrent uploads of a million rows all committed (one run).
