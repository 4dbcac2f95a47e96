# Running a statement during its version check

## Problem

Every read of the latest version first waited for a round trip to the witnesses: 290 µs of a median query of 1,760 µs on one machine, and one of three
round trips for a forwarded query on separate machines.

## Design

A replica remembers the newest published state of each dataset, from the feed and from earlier checks. It starts the check, runs the first statement of the page on that state,
and then compares the dataset's reference with the one at the confirmed version. If they are equal, the result or the error is that of the confirmed version, and is reported as such.
Otherwise the statement runs again. No clock takes part.

For a forwarded statement the entry node makes the check, just after it has sent the request. The replica returns the reference with the result, and contacts no witness.

| Question | Choice | Rejected |
|---|---|---|
| What waits for the confirmation? | The computed rows. The Java executor finishes a result before it returns a row. | The encoded response: a size limit and a buffer for each of three formats |
| How is it known that only one dataset was read? | The snapshot reports each use of its root or version number, so views, system tables and later features need no rule. | Searching the text for `lockstep_version()`, which misses views |
| Is a replica's version that is newer than the confirmed one accepted? | No, only an equal dataset | Accepting it: sequences of two incarnations of the catalog are not comparable. |
| Pages with several statements | The first runs early, and the replica checks. | All of them, which needs the buffers |
| A feed that lags | Reruns have an `AttemptBudget` of 4% of the pages, and a node with waiting statements checks first. | |
| An entry node that reaches no witness | After 100 ms the replica gets the page again, and checks. | Failing the query, which used to succeed |

Two traps showed in the design. A caller that is busy with its statement cannot give up a lost round, so any reader whose wait times out now replaces old rounds.
And a replica no longer knows the root at which a PostgreSQL transaction continues, so the entry node sends the dataset's reference with it.

## Gain

On one machine the median falls [from 1,201 to 979 µs](query-stages.md). The round trip that a forwarded query saves has not been timed on separate machines.
With the comparison disabled, all four simulation seeds tried and 11 of 13 cases of `SpeculativeReadTest` failed.
