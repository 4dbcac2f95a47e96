# SIGTERM aborts a running COPY at once

- Ids: operator-11
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the operator's tools

## Symptom

During a rolling restart, the connection of a `COPY FROM STDIN` closed without an error.

## Cause

The server shut down the input of every connection, also in the middle of COPY data.

## Fix

`InputShutdown` defers that until the data has ended.

## Failed attempts

None.

## Cost

A node that stops can wait up to its 20 s for a COPY.

## Tests

`ProtocolTest.finishesACopyWhileTheServerCloses` failed without the fix. The reproduction holds.
