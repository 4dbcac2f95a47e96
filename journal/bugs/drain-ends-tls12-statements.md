# SIGTERM cuts the running statement of a TLS 1.2 session

- Status: fixed
- Ids: deployment-5
- Rank: 3
- Found by: an independent tester (a model), testing deployments

## Symptom

On the PostgreSQL port, a statement lost its connection as soon as the node began to drain. With TLS 1.3 it finished.

## Cause

The drain shuts down the socket's input, and the next check for a disconnect read that end. TLS 1.2 has no half-close, so the JDK closed the output too.

## Fix

The check reads nothing once the input is shut down. It already ignored its result then.

## Test

`TlsDrainTest`.

## Cost

None.
