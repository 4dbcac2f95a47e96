# A node exited if the store or the catalog failed in the middle of its start

- Status: fixed
- Ids: T10
- Rank: 2
- Found by: a developer (a model), checking why the benchmark's lightweight members retry their join

**Symptom.** The store was killed for 45 s just after a starting node had opened its HTTP port. The node exited with `UNAVAILABLE`, although a starting node waits out an outage. The benchmark hid this, because only its members retried those steps.

**Cause.** Only the checks before the assembly were repeated. Opening the warehouse, the commit service, retention and membership each failed the start.

**Fix.** `Node.start` stops what it has started and begins again after any retryable error. A recovery that waits for the unfinished node gets `UNAVAILABLE`, so its sequencer can stop. The benchmark's members use the same loop, which logs each retry.

**Failed attempts.** None. A retry around each step was rejected, since a new step would lack it.

**Cost.** A repeated start begins a new DuckDB process, and closes the HTTP port for a second.

**Test.** `NodeStartOutageTest` fails the first request of each step, and then commits and queries.
