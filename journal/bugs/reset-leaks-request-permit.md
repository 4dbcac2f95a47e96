# Each reset HTTP connection leaks a request permit

- Status: fixed
- Ids: liveness-1
- Rank: 1
- Found by: an independent tester (a model), testing liveness

## Symptom

A connection that failed during its request raised `lockstep_active_requests` for good, even without a token. At 4,096 the node refused everything, and stayed ready.

## Cause

`HttpConnection.finishRequest` looked up the encoder in the channel's pipeline, which Netty empties when the channel closes. It threw before it added the listener that returns the permit.

## Fix

The connection keeps the encoder's context from its start. A write through it to a closed channel fails its promise, which runs the listener.

## Tests

`AbandonedRequestTest` and `AbandonedSessionTest` end clients at each stage of a request, on both ports, local and forwarded. They wait until permits, memory, statements, intents and spooled files are all gone.
They use resets, closes and cancellations. A silent peer becomes a reset when its keepalive fails, which the tests cannot cause without privileges.

## Cost

None.
