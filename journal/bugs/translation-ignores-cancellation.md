# Nothing stops a slow translation, and it blocks its carrier thread

- Status: fixed
- Ids: liveness-3
- Rank: 2
- Found by: an independent tester (a model), testing liveness under load

## Symptom

Three statements of 8 KB with 200 complex regular expressions each froze a node with one core for minutes. Their timeouts and disconnects had no effect.

## Cause

A translation ran on the session's virtual thread without a checkpoint, and before its statement was registered.

## Fix

The translator runs a checkpoint for each expression, and in the analysis of a pattern. After 50 ms, the checkpoint registers the statement, so that timeouts, cancel requests, disconnects and revocations reach it. From then on it checks for them, and parks for 1 ms, every 5 ms.

## Failed attempts

With `Thread.yield` in place of parking, the node with one core stayed frozen. Its carriers seem to have picked the yielding sessions again, and not the thread that watches statements.

## Tests

`SlowTranslationTest` covers timeouts and disconnects. It has spare carriers, so it does not tell parking from yielding; only a run on a node with one core did.

## Cost

One read of the clock for each expression, which was not measured. After its first 50 ms, a translation pauses for about a sixth of the time. The timeout of a query starts again for each translation and for its execution. A write with a slow translation is listed twice meanwhile.
