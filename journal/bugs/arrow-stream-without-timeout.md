# queryArrow blocks without a limit if its node freezes

- Ids: clients-10
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the clients and connectors

## Symptom

A node froze while it streamed a result to a configured URL, and `loadNextBatch` still blocked after 130 s.

## Cause

The request timeout covered only the wait for the headers. The JDK's client has no timeout for reads of a body.

## Fix

`TimeoutInputStream` fails a read that has waited for the request timeout. Health checks would not do, because behind a balancer another node answers them.

## Failed attempts

None.

## Cost

A stream that is silent for the request timeout (60 s) now fails, as in Python. Each read sets a timer; not measured.

## Tests

`LockstepClientTest.arrowStreamOfSilentNodeTimesOut` timed out without the fix. The reproduction holds.
