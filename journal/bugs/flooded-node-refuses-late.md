# A node that gets more requests than it can refuse answers late

- Ids: overload-2, N14
- Rank: 3
- Status: open
- Finder: an independent tester (a model), testing overload
- Known issue: A node that gets more requests than its cores can even refuse, such as thousands a second on a part of one core, sends its refusals after more than 5 s.

## Symptom

Three query nodes, each on one core that other processes also used, were offered 8,000 queries a second for 30 s, with at most 18,000 in flight.
Counted from each request's start, refusals had a median of about 3 s, a p99 of 6 s and a maximum of 8.2 s. The generator lagged by at most
0.9 s, so most of the delay was the nodes'. One such node without peers answered or refused 2,667 a second within 0.2 s. Each ran once.

## Cause

The [early refusal](overloaded-node-answers-late.md) still runs on the connection's virtual thread, which waits in the queue that it is
meant to shorten. Nothing bounds that queue except the number of connections.

## Fix

Refuse on a platform thread, or stop accepting connections, while the queue is long. The HTTP server reads each connection on a virtual thread.

## Failed attempts

None.

## Cost

None.

## Tests

`CarrierBacklogTest.refusesAQueryWhoseConnectionWaitsForACarrier` occupies all carriers instead of sending a flood, and aborts while the bug shows.
