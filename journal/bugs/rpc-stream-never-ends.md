# Forwarded statements never ended after a dropped cancel, a huge error or a lost connection

- Ids: services-5, services-7, history-8
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the services and the recorded histories

## Symptom

A replica kept a statement and its version after its client had left. An error that quoted a 70 MB value made the query wait for its
timeout. A result hung for minutes when one connection lost all packets while new ones worked.

## Cause

The client skipped the CANCEL if any frame of the call was still queued, even a CREDIT. The error exceeded the limit of a message, and
sending it threw. Silence was measured for each peer, so responses on a new connection hid the silence of the old one.

## Fix

The CANCEL is skipped only if the REQUEST was discarded. `LockstepException` truncates its message at 64 Ki characters. A replaced
connection is pinged while it has streams, which fail after 7 s without a response.

## Failed attempts

None.

## Cost

None; the protocol is unchanged. The replica at the other end of a lost connection still learns of the loss from TCP.

## Tests

The three tests of `StalledConnectionTest` failed without the fixes. The three reproductions hold; the lost connection gave its error after
11 s.
