# The end of a stream is cut after a pause of 60 s

- Status: fixed
- Ids: liveness-6
- Rank: 3
- Found by: an independent tester (a model), testing liveness

## Symptom

A reader that paused for 75 s lost the end of an Arrow stream, although it may pause for 5 minutes. It saw an incomplete response.

## Cause

The handler does not wait for its last write. The connection then applied the 60 s of a JSON response.

## Fix

The last write has the pause timeout of its stream. That covers diffs and tasks too.

## Test

`StreamEndTest`.

## Cost

A client that never reads the end holds its request permit for 5 minutes, as it does in the middle of a stream.
